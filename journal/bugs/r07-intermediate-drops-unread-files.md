# An intermediate output was removed with the files that no step's patterns matched

**How it showed.** A model tester found it. It was a known issue, and the manual said so. A step read `*.root`, and
each `summary.txt` was deleted with no word.

**Cause.** An output is stored and removed whole, and the removal never looked at its files.

**Fix.** If every step that read an output has patterns, and no destination has it, its files are looked up first.
It stays if one, other than a kept log, matched none of those steps. Such outputs count against their own
campaign's pace, and `why` names a file and the cure. `discard_unread = true`, or `amend --discard-unread`, lets
them go.

**Test.** In `tests/core/steps/test_removals.py`, `an_output_stays_while_it_has_a_file_that_no_step_has_read`,
`such_outputs_stop_their_own_campaign_and_it_says_why`. In `tests/trials/test_production.py`,
`no_output_goes_with_a_file_that_was_not_read`. The tester's script holds, with its trigger and without.

**Cost.** A production that relied on the old rule now stops at 40% of the output area until its owner sets the
key, also one that was submitted before the upgrade. The leader remembers the files of such outputs, or reads them
from the ledger. Three live tests, the seeded trials and the history checker relied on the old rule, and now set
the key.

**On the way.** Refusing every step with patterns would have been simpler, but most patterns match all there is,
and a step is mostly submitted before any output exists. Leaving the kept outputs out of the pace would have let
them fill the whole site's area.
