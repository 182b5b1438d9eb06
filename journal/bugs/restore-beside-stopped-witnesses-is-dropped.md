# A restore that was made while all was down was dropped if its coordinator started 5 s late

Found by a model, by reading, in [an earlier fix](restore-is-dropped-by-plain-up.md).

**How it showed.** `down`, `restore --name c1`, and `up` of all but c1: the others went on from their own logs.

**Cause.** Only a running witness could be told of the restore.

**Fix.** `restore` also puts its seal into the folder of each stopped witness on its machine, under that node's lock. One is enough with three racks, since the others then need every witness to go on without c1.
It reads nothing from them, so the restore still counts as one that may not know of the last log.

**What no rule can mend.** Let c1's machine have no witness, and all other machines be down at the restore. Those then start with the same bytes as after a power cut that c1 did not survive, from which they must resume.
Once they have acknowledged an entry, to apply the restore would lose it. So it is dropped, and nothing is lost.
The only way out is to refuse such a restore. That was weighed and dropped: it would also refuse the usual recovery onto new machines, where no other log exists.

**Test.** `test_a_restore_tells_the_stopped_witnesses_on_its_machine` in `tests/consensus/test_restore.py`. The tests of an unheard restore now keep the witnesses' folders out of its reach.
The script of [a dropped restore](dropped-restore-comes-back.md) can no longer set its scene up on one machine, and those tests stand for it.

**Cost.** None.
