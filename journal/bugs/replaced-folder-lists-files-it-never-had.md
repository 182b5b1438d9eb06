# A new disk's manifests listed files that had gone to the old one, and the nodes dropped them

A model tester found it on real processes. A destination's disk died during a campaign with `drop`. Up to 11 outputs that were still on two nodes were then lost.

**Cause.** What waited for a manifest outlived an outage of any length, and nothing was read back again.

**Fix.** An order of the outlet that fails gives back all that waited. Those outputs are ordered again, which checks their files and writes those that are gone. The intent is left behind, as by a leader that has failed.

**What was weighed, and wrong guesses.** To give them back only at the first success would save that reading. But that success is an intent, which would then list the lost files for a later restore. My first version also gave them back when one redo's route failed, and still believed the late answer to an order from before the outage.

**Test.** `tests/core/outputs/test_places.py`, `test_what_waited_for_a_manifest_during_an_outage_is_delivered_again`, and the last two there. In the trials, a place now loses unlisted files during an outage.

**Cost.** While a place takes files but no manifests, the waiting files are read back at each try.
