# A single coordinator served a folder from before a restore

Found by a model tester.

**How it showed.** The first disk came back, with more entries than the restored log had yet, and led.

**Cause.** A mark of a later generation condemned a disk only if it was also longer.

**Fix.** It always does.

**Tests.** `tests/consensus/test_lone_marks.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None.
