# Outputs that a restore had forgotten filled the output area, and no command removed them

**How it showed.** A model tester found it. A campaign filled most of the area after a backup, and the backup was restored. Run
again, it stopped for want of room, although its owner deleted all that the catalog knew.

**Cause.** An output from before a restore may have won in the part of the log that was lost, so none was ever collected.

**Fix.** `carousel node tidy NAME` records that a node's outputs from before the latest restore may go, unless the catalog has
their commits. It asks first, with their number. `audit` names it, and so does `why` when outputs lack room. It covers that
restore alone.

**Test.** In `tests/storage/test_space.py`, `outputs_that_a_restore_has_forgotten_go_only_when_the_operator_says_so`. The
tester's script now holds, with its trigger and without.

**Cost.** One new command and record.

**On the way.** Collecting them unasked once room is short would need no command. But a later backup may yet turn up, and would
want them.
