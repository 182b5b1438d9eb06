# A single coordinator on an old folder had outputs and inputs deleted before a witness answered

Found by a model tester.

**How it showed.** It started before the storage nodes, whose links were up a moment before their witnesses were asked
again. Up to all 30 outputs were lost.

**Cause.** A term began with no witness heard.

**Fix.** No term begins until half of the witnesses have found no fault with the log, as with three coordinators. Late
ones are still checked.

**What was tried.** Exempting the first start would have spared the tests that run a coordinator alone, but an old copy
of `init`'s folder is just such a start. Those tests now have no witnesses in their `cluster.toml`.

**Tests.** `tests/consensus/test_lone_marks.py`. `tests/coordinator/test_replica_old_disk.py` waited for the old folder to serve, and
now waits for its refusal.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** A single coordinator does not start while most witnesses are down.
