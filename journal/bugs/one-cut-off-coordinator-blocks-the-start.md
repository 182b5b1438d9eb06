# One coordinator that was cut off from the witnesses, or from the others' etcd, blocked the start

Found by a model tester.

**How it showed.** No leader in 100 s, though two healthy coordinators had the whole log.

**Cause.** The cause, fix, tests and cost are those of [the full disk](one-full-disk-blocks-the-start.md).

**Rerun.** The tester's script holds, with its trigger and without. So it does with `--etcd`.
