# A restore that the other coordinators had overtaken came to life at a later restart

Found by a model tester.

**How it showed.** `restore` on c1 with the storage nodes down; c2 and c3 went on without it and committed; at the next
full start c1's seed won.

**Cause.** With no witness to ask, the seed's generation skips 1,000, and nobody is told. The others then form a lower
one.

**Fix.** A restore that too few witnesses have heard of leaves a note of the last generation that it knew. If the gate
sees a log between that and the seed, the seed does not win. If that log's generation was formed after the restore, the
restore is dropped. If not, the restore was merely ignorant, and all wait with the two cures named. Clocks are believed
only where they lead to keeping the data. If all are present and none has such a log, the restore goes on, since nothing
better is left.

A single coordinator's restore now seals the witnesses too, so a restored folder that was left aside is refused later.

**What was tried.** Refusing a restore without witnesses would block recovery from a real disaster. Always dropping
would have undone an honest restore onto an empty disk in silence.

**Tests.** `tests/consensus/test_restore.py`, and `test_lone.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** One more case in which the start waits for a person. A seed that an earlier release planted, and that was
never started, has no note.
