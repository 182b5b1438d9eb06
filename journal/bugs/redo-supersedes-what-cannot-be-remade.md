# A redo superseded a sound output whose raw file was retired, so it could never be made again

**Found** by a model tester, on real processes. `redo STEP --missing-inputs` took the last trace of that file,
with no word.

**Cause.** A redo found out what could run only after it had superseded.

**Fix.** `core/campaigns/reach.py` works out, for the dry run and before the first record, which selected
outputs cannot be made again, and which are known to be bad: those of the named revision, and whatever stems
from a bad one. If any other is still on the nodes, the redo is refused, with its name and the cause. The rest
are counted in the answer.

**Test.** `tests/cli/test_steering_redo_review.py`,
`test_the_last_trace_of_a_retired_file_is_given_up_only_if_it_is_bad`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** Such a redo needs the outputs at stake to be fetched and deleted first, or its tasks to be left out.

**On the way.** Refusing every redo that reads a retired file would let one lost file keep a whole bad release
valid. A file that proves unreadable only during the redo has [an entry of its own](unreadable-during-redo.md).
