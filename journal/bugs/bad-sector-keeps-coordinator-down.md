# One unreadable bulk file ended a coordinator at every start

Found by a model tester.

**How it showed.** A traceback with `EIO` and no file's name, though the others had good copies.

**Cause.** Only a missing file and wrong bytes counted as a bad copy.

**Fix.** An I/O error does too, and no bad verdict is remembered, since it may pass.

Two siblings are mended. etcd's files were mapped, so a bad sector there was a SIGBUS: they are now read through first,
and bad sectors are skipped. And the gate erased them after one reading, even if it had seen a later head than it could
trace: they are now kept in `damaged/`, and read again, until the coordinator serves.

**Tests.** `tests/consensus/test_membership_sick.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** The gate reads the log's files twice. After damage it needs room for a second set.
