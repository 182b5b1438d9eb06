# One coordinator with a full disk kept the two healthy ones at the gate

Found by a model tester.

**How it showed.** After a restart c2 and c3 waited for c1 to form the cluster, and c1 had no room for a bulk file.

**Cause.** Only the first by name among the freshest logs could form a generation, with no time limit.

**Fix.** Each whose log will do gets a turn, 5 s after the one before. To pass over a fresher log is the same as if its
coordinator were absent, so the same rules decide, and the model still covers it. One whose last generation never served
goes last. One that is invited gives up its own try.

**What was tried.** Passing over any fresher log would have dropped a restore whose coordinator was merely slow to
spread its bulk files. So a log that has been restored since is never passed over.

**Tests.** `tests/consensus/test_membership_sick.py`, with four faults, and `test_restores.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** Such a start takes 5 s longer than a healthy one, or one failed generation.
