# Changes of witnesses, a single coordinator, and what a restore keeps

## The problem

Five known issues had each been patched two to six times. An old log could serve after a change of witnesses, or on a single
coordinator. A former witness could stop a sound start. A restore deleted every staged file, and could pass the cap. Each of the first
three came from asking whoever happened to answer, with no two sets that had to meet.

## A change of witnesses

| option | verdict |
| --- | --- |
| A new id in `cluster.toml` at each change or restore | Not built. The failing cases put the *old file* back, and with it the old id: old logs, old witnesses and the old file are a whole cluster. It would also cost every pilot a new file, and a command in place of an edit |
| Ask every storage node at each start, as before | One that is down hides a later log, and one that missed a restore vetoes for ever |
| Mark the first entry on the old and the new witnesses | Sound, but the log must carry both sets until then, in the path of every append. Not built |
| Hand over at the gate | Chosen |

The head names its witnesses. A log passes to another roster only after enough of them have fsynced a `Handover`: so many that
every start under the old roster meets one. A log that a handover covers may start only to finish that very change. If the coordinators change too, all former
witnesses are needed, since the coordinators that are left out keep sound disks with old logs, and may still run.

When most witnesses are lost, no rule can prove anything. The operator then names them in `gone_witnesses`, which is an assumption like
`node destroyed`. The leader keeps telling all other storage nodes that earlier generations are over, so a witness that returns is
told within a second. That also covers changes made under 0.3.0, whose heads name no witnesses.

Starts no longer ask the other storage nodes, but for a first start, where no log can name anyone. So a former witness has no veto, and
a hung node costs a start nothing. A restore's generation is at least the clock in milliseconds, which puts it after restores that nobody in reach knows of.
A wrong clock costs only a refusal that names the cure.

The rule for a restore that no witness heard, and that others overtook, stays. It believes clocks only where that keeps data, and to
delete it would only add waits.

### The model

`tests/support/gate_model.py` now takes further rosters. Each meeting at the gate may have any of them in its file, and a handover may
reach one witness only. Without the handover it finds the known issue in six steps, in every row.

| coordinators, witnesses | changes to | new generations | states | CPU s |
| --- | --- | --- | --- | --- |
| 1, 2 | one other witness | 2 | 1,491 | 0.3 |
| 1, 1 | either of two others | 3 | 31,699 | 3 |
| 3, 2 | one coordinator and another witness | 2 | about 12,000 | 6 |
| 3, 2 | one other witness | 2 | 181,390 | 353 |

**It found a fault in the first rule.** A handover covered the generations up to that of the log in hand. But that log may be a
harmless old copy, while a later generation with nothing acknowledged lies on a disk that comes back. The later one then started under the old roster.
A handover now covers every generation before the new one. It took three new generations to see that.

It also shows a wait. If a single coordinator's folder is swapped for an old copy in the middle of a change, and then swapped back, both
are refused. `backup --from-disk` and `restore` end that. Three coordinators with three witnesses did not finish in 20 minutes.

## A single coordinator

It acknowledged with one mark, and started on half of the witnesses. Those sets need not meet, and no cleverness helps: the old copy beside s1 and s2
has the very bytes of a sound cluster whose s3 has died.

| option | who pays |
| --- | --- |
| One mark to write, all witnesses to start | A restart with any one node down needs an operator |
| Let entries with no commit or decision pass on one mark | One commit in flight stops everything anyway, so it works only while idle. Not built |
| Half to write, over half to start | Chosen. With two of three nodes down, commands name them and exit with 4, as three coordinators do |

[An earlier entry](bugs/lone-rollback-during-outage.md) refused that price. But nothing can commit in that state anyway, and the single coordinator
now has the rule that the model checks, for two, three and four witnesses. Its patience and its parting marks are gone, and its witnesses can vouch for a backup.
With two witnesses it needs both to start. Of some 900 tests of running clusters, one gave a command with two of three nodes dead, and now runs with no witnesses.

## Staged files

A copy is known by its file's id and size. An id changes its meaning in three ways only: a correction, a restore, and being given anew after a restore.

| option | verdict |
| --- | --- |
| Compare each copy's Adler-32 with the inventory | Useless without checksums, and it adds to every hello. Not built |
| Keep the last change of the inventory in the head | It needs witnesses that vouch, so `down`, `restore`, `up` would still lose all. Not built |
| Each node remembers the last correction or restore that it knew of | Chosen: one number beside its share |

If that number is no later than the backup's, the node's copies stay. Files that are added after a restore get its floor, so a forgotten file's copy
never passes for them. A node that was away for a forgotten correction keeps the old bytes. Those are the bytes that the restored inventory means, and the correction
voids them when it is given again. Kept copies count as returned ones, so the guard against gridlock may evict them.
No seed has needed that: 60 restores of joined campaigns finished with it and without.

At first, a backup from before a correction or another restore voided all of a node's copies. One cure was to keep those that are older than that event. But they are
gone after one turn of the buffer, so it would save little. What matters is *which files* have changed, and only the lost entries knew that. So the nodes are now told, with their shares (`core/catalog/editions.py`):

- **The changes that led to the present edition**, each as up to 64 spans of ids. A restore changes all ids past the backup's last file. Past 64 changes, the oldest two become one.
- **The node's own void copies.** It may not have deleted them by the next restore.

If the backup's edition is among those, the node's copies stay but for the later changes' spans and those voids. Otherwise the backup is of another branch, which has its own
correction or restore, and they all go. The feared search in the path of each copy is one comparison, for any copy that is newer than the restore.

`tests/core/buffer/test_copies_restored.py` restores random backups of random branches, with nodes away, and judges every copy that was ever made, as if no delete had worked.
Without the remembered voids, 8 of its 10 seeds take a copy for other bytes. On real processes, a restore after `inventory retire` kept 5 of 5 claimed copies.

## The cap

Editions caught an old disk only if some node in reach knew the last one. An old disk beside a node that was away for that change
agreed with it. A node that has not restarted cannot be on an old disk, and at most one is. So the largest share among the restarted does
not count while any node is awaited. With the storage nodes left up, as the manual asks, that costs nothing.

A quorum of witnesses for each edition would have cost no room, but would make every growth of a share wait for them. Not built.

## Tests that went

| test | now |
| --- | --- |
| It goes on with one witness; it acknowledges nothing that no witness has | `test_it_acknowledges_nothing_that_a_start_could_miss` |
| Old logs wait though neither set of witnesses can tell | That change now waits, in `test_a_change_waits_until_the_former_witnesses_hear_of_it`, or is declared |
| A fork, and a late witness, after a roll-back of the coordinator alone | That is now refused at once, so they roll a witness back too |
| The script `degraded-is-zero-with-most-nodes-gone`, which pauses two of a single coordinator's three witnesses | `status` then names them and exits with 4, so it gives no false count. The count itself has its tests in the core |
| Shares that every node in reach remembers wrongly | Three old disks are past the assumptions. The case with one is tested |
