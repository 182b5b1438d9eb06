# An old log served though former witnesses that were up had later marks

**Fixed since.** A log names its witnesses, and leaves them only once enough of them know. The other storage nodes are no longer asked at a start, so none can stop one. [The design](../restores-and-rosters.md) has the options. What follows is the earlier state.

Found by a model tester, on real processes, in an attack on [the earlier fix](roster-there-and-back.md).

**How it showed.** In four ways, a finished campaign was gone with no alarm:

- A single coordinator's folder and `cluster.toml` were put back, after a change to witnesses that had all been such before.
- c1 and s1 were down while work committed, and the cluster was then shrunk to those two.
- Three coordinators' folders and `cluster.toml` were put back.
- The first `cluster.toml` was put back, and the coordinator that had gone on alone had an empty disk.

**Cause.** The other storage nodes were asked only if the log or the witnesses gave a sign of a change. An old log with its old
witnesses gives none.

**Fix.** They are asked at every forming, and at every term of a single coordinator. A mark from before the log's last restore
has no say, which is told by its `origin`.

**What was guessed wrongly.** To ask always is not enough. A restore for which stale witnesses vouch skips no generations, so a former
witness that was down then can have a later generation, and would refuse every start from then on.

**Tests.** `tests/consensus/test_rules_rosters.py`: one for each of the four, which fail without the fix, and one for that restore, which
fails without the rule on `origin`. The tester's scripts hold, with their triggers and without.
The test of a fork that has grown longer made its fork by this very bug, with `witnesses = []`. It now also stops the witnesses meanwhile.

**Cost.** Any start takes up to 2 s longer if a storage node that is no witness hangs. A single coordinator marks the first two
entries of each term on its former witnesses too, and each waits up to 2 s for one that has just hung.

**Was open.** Two cases have tests that are expected to fail.

- If no node that has seen a later log answers, an old one serves. To wait for every storage node would let any one stop a start.
- A restore on an empty disk may hear from no node that knows of an earlier restore, and so get a lower number. A former witness
  that knows then refuses its starts, as a witness always did. That looks just like a folder from before a restore, so the data is
  kept: `backup --from-disk` and `restore` end it.
