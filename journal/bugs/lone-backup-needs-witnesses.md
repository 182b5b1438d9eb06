# A single coordinator that had restarted gave no backup without its witnesses

Found by a model tester, on real processes.

**How it showed.** `backup` exited with 4, though the manual says that it works then.

**Cause.** It asked for a term, which needs the witnesses.

**Fix.** It reads the log from the disk, unless a witness has found fault with it.

**Test.** `test_it_gives_a_backup_while_it_waits_for_its_witnesses` in `tests/consensus/test_lone_marks.py`. The script holds, with its trigger and without.

**Cost.** Such a backup may be of an old copy, as one `--from-disk` may. `restore` counts what it lacks.
