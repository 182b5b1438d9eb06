# A wrapper before `| head` hid its child's cut file

**Ended.** A stage's files are no longer watched: [only a plain filter may lose its reader](../cut-outputs.md).

Found by a model tester, on real processes.

**How it showed.** `sh run.sh | head` committed, since `run.sh` went on after its `tee` had died. Two more scripts committed because the cut file had once taken errors. And three sound ones failed, since a log that the stage had only inherited was changed by another.

**Cause.** [The new rule](../lost-readers.md) judged only stages, spared a file of errors for the whole command, and charged any inherited file to the stage.

**Fix.** A child that dies of its lost reader counts too. A file of errors is spared only if it is the stage's own, or was opened just for that. A file that is only inherited counts only in the output folder, and only if no other writer is known.

**Test.** Three broken and four sound scripts in `tests/worker/test_roles.py`.

**Cost, and what else was considered.** `|| true` no longer excuses such a child. A program that writes straight to an inherited descriptor of any other file is excused, as in 0.4.0. Also open (`tidy-stage-before-head-commits-without-its-file`): a stage that removes its draft as it dies looks like `sort` with its temporary files.
