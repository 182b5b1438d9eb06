# An untraced command committed a cut output after a batch system's `TSTP`

Found by a model tester, on real processes.

**How it showed.** 11,481 of 400,000 rows committed, before the `STOP` and `CONT` that followed.

**Cause.** `TSTP` stops no process of an orphaned group, but it cuts a write. The shepherd listened only for `CONT`.

**Fix.** It listens for both.

**Test.** `test_an_untraced_command_is_handed_back_at_the_warning_of_a_suspension`.
