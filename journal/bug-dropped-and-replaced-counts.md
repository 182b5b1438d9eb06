# Dropped outputs that a forgotten redo had replaced count as delivered after `resume`

**Open.** Found by a model tester, on real processes.

**How it shows.** `drop`, a backup, a replacing redo, a restore, and `resume` without giving the redo again. The campaign is done, with all delivered, and the destination has only the redo's files.

**Cause.** `resume` has only those outputs delivered anew that the nodes still keep. The old bytes are gone by the owner's redo, so what is wrong is the count.

**What was done.** `resume`, and its dry run, say how many dropped outputs it does not look for.

**What was weighed, and not built.** Without their two flags they would be sought at the destination, like outputs that were dropped after the backup. No record takes the flag `DROPPED` back, and repair, steps and turnover rely on that.
It would also read back a whole campaign for a redo of one task, and call each file lost that its owner has since moved on.

**Tests.** In `tests/coordinator/test_forgotten_redos.py`, one for the words, and one for the count that is expected to fail.
