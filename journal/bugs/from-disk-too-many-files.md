# `backup --from-disk` failed with over 1,020 bulk files

Found by a model tester.

**How it showed.** "Too many open files".

**Cause.** All were opened first, so that no checkpoint could drop one meanwhile.

**Fix.** The store keeps them while a backup runs, and they are opened in turn. A higher limit would only have moved the
failure.

**Tests.** `tests/consensus/test_restore.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None.
