# `restore --dry-run` made an earlier release refuse its own folder

Found by a model tester, on real processes.

**How it showed.** The command said "Nothing was changed", and 0.3.0 could then not start.

**Cause.** To open a coordinator's folder was to mark it with the new format. `backup --from-disk` and `bundle` did so too.

**Fix.** Opening only checks the mark. A start, a real restore and `init` write it, the first two under the lock.

**Test.** `test_commands_that_only_read_leave_a_folder_to_its_release` in `tests/consensus/test_backup.py`. The script holds, with its trigger and without.

**Cost.** None.
