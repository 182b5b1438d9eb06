# A single coordinator's roll-back of its last 0.1 s was never noticed

Found by a model tester.

**How it showed.** An acknowledged `cancel` was undone, with all witnesses up.

**Cause.** Marks were sent ten times a second, after the answer.

**Fix.** An entry waits for its mark on half of the witnesses, through the same code as with three coordinators. After 1
s it goes on, and later ones do not wait until the witnesses have caught up.

**What remains.** [A roll-back of only what was appended while most witnesses were down](lone-rollback-during-outage.md).

**Tests.** `tests/consensus/test_lone_marks.py`. The test of a torn append tore one that had been marked, which cannot happen,
so it now clears the marks.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** Each append of a single coordinator takes a call and a second fsync.
