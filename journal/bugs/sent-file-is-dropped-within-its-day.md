# A sent file was dropped within its day

Found by a model tester, on real processes, with the script `hunches/sent-file-is-dropped-within-its-day.py`.

**How it showed.** After a checkpoint and a failover, naming a file that had been sent two minutes before got a 404.

**Cause.** Only the leader knew that the file had a day. The others held it for one entry.

**Fix.** Each coordinator keeps it in its own [lobby](../the-lobby.md), which no checkpoint touches and no restart forgets.

**Test.** `tests/consensus/test_lobby.py`, `test_a_sent_file_outlasts_a_checkpoint_and_its_leader`.

**What failed, and wrong guesses.** Nothing failed.

**Cost.** As in [sent-files-fill-every-coordinator](sent-files-fill-every-coordinator.md).
