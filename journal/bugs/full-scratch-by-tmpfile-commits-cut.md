# A temporary file with no name filled the scratch unseen

Found by a model tester, on real processes.

**How it showed.** A program ignored its failed writes, and its cut output committed.

**Cause.** The worker looked at the disk after a process had ended, when that file's room was back.

**Fix.** It looks as the process begins to exit, and the more often the less room is left, down to every 5 ms.

**Test.** `so_is_one_whose_exit_removes_a_file_with_no_name`.

**Cost, and what else was considered.** One more stop for each process. It missed [a file that is closed between two looks](scratch-full-between-two-looks.md).
