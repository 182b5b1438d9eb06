# Outputs whose subfolder could not be written kept sound ones from being delivered

A model tester suspected it from the code. It showed on real processes that had to obey modes: behind 700 such outputs, 49 of 200 sound ones had arrived 80 s after the last commit.

**Cause.** A denial is an outage, which ends a node's order at the first such output. And a node with an outage gets a queue of 200, which those filled.

**Fix.** A denial fails only its own output, and is reported as an outage at the end of the order. Outputs that have failed take only half of such a queue.

**What failed.** The first change alone brought 184 of 200. With both, all came within 20 s, in two runs. Calling a denial a refusal was rejected: where one node alone is denied, that would hold a campaign that the others can deliver.

**Cost.** At a folder that is closed as a whole, each try makes up to 200 calls that fail, and not four.

**Tests.** `test_a_closed_subfolder_holds_up_no_other_output_of_the_order` in `tests/storage/export/test_bucket_doubts.py`, and `tests/trials/test_closed_paths.py`. Each fails without its change.
