# A restore that reached no witness was dropped if the other coordinators started first

Found by a model, by reading [an earlier fix](restore-beside-stopped-witnesses-is-dropped.md).

**How it showed.** `restore` exited with 0 on c1's machine while all others were down. They started first, and went on from their own logs.

**Cause.** Only a witness can make the others wait, and `restore` succeeded without one.

**Fix.** It is refused, before it changes anything, unless it can tell half of the witnesses. Every start without c1 then meets one of those, or doubts it.
If they go away between that look and the seal, it fails too, and says that it is unfinished.

**A wrong guess.** A refusal was once dropped because it would bar a recovery onto new machines. It only orders the steps: the start that follows needs more witnesses than this.

**Exempt.** A single coordinator has no rival. Nor has a cluster on one machine whose other coordinators have no log, so `restore` and `up` still work there with no `data/` at all.
Logs on that machine that are kept elsewhere with `--data` cannot be seen, and a restore beside them needs the storage nodes up, as its help says.

**Test.** `test_a_restore_that_the_others_could_miss_is_refused` in `tests/consensus/test_restore.py`.

**Cost.** On several machines, the storage nodes must be started before `restore`.
