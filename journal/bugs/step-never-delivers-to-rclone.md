# No step could deliver with the default path to a store that ignores conditions

Found by a model tester, in plain use with rclone. 0.2.0 did not have it: it came with the dissolving of a step's tasks.

**How it showed.** The step stayed `delivering`, and its alarm asked for another path.

**Cause.** A dissolved task's old files lie under another name than their heir's, so the leader wrote the name into the path's template. It did so for the new output too.
The node then saw no `{task}` there, and took every path of a step for one that two outputs might share.

**Fix.** Only the templates of superseded outputs get the name. That also mends [the order of removals](step-old-files-go-first.md), and spares a step's files their reservations.

**Test.** `test_a_step_delivers_to_a_store_that_ignores_conditions`, in `tests/storage/export/test_folder.py`, failed without the fix. The script and its control hold.

**Cost.** None known.
