# A single coordinator's old folder was refused once, and accepted after a restart

Found by a model tester.

**How it showed.** Polls of `status` made the old log longer than the mark before any witness was up.

**Cause.** Only sequence numbers were compared.

**Fix.** The log must have the mark's digest, unless a checkpoint lies past it. And the old log [no longer
grows](r09-lone-old-folder-deletes-outputs.md).

**Tests.** `tests/consensus/test_lone_marks.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None.
