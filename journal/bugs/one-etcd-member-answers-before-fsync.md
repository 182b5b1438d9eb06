# One coordinator on an early etcd answered before its fsync

Found by a model tester.

**How it showed.** `cluster.toml` cut down to one coordinator, etcd 3.4.16 and a power cut: the last answered change was
gone, and the start waited for it.

**Cause.** An etcd cluster of one member, in early patch releases, answers before its log is synced.

**Fix.** A single coordinator keeps its log in files, whatever `consensus` says. Both kinds read the same folder.

**Tests.** `tests/consensus/test_lone_marks.py`.

**Rerun.** The tester's script holds, with etcd 3.4.16 and with 3.4.23.

**Cost.** None.
