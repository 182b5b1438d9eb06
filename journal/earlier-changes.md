# Changes before release 0.1.0

The changelog as it stood at 25bf687, by revision.

## Unreleased

Upgrade by restarting one node at a time. The protocol and the stored formats keep their versions.

### Fixed

- A storage node could hang, and fill its memory, when many barriers met thousands of removals.
- A claimed copy was deleted if its node was wiped, and then came back with the old disk before it had answered.
- Attempts could be repeated while their worker was moved to another coordinator, or left one that had failed.
- A follower that came back from a short partition could deliver a worker's old hello, and its attempts were
  repeated. The fix needs both coordinators and workers upgraded.
- A worker whose hellos crossed could stay connected and get no more tasks.
- After a cluster had been idle, `status`, the page and the metrics showed rates far too low for eight run times.
- `why` named the drives alone when they were waiting for the storage nodes or the leader.
- A coordinator with a full disk could log a traceback when a peer sent it a bulk file.
- With `--journal`, an event log that could not be written could stop a storage node's removals.

## Revision `a92a7d1`

Upgrade by restarting one node at a time, the storage nodes first. The protocol and the stored formats keep
their versions.

### Breaks

| change | gain | upgrade step |
| --- | --- | --- |
| `outputs_degraded`, the manifest and `audit` count a copy only once it is known to be on its node's present disk. So the count rises while a storage node restarts, and `audit` reports a problem while one is out of reach | Zero degraded and zero lost means that another node may be taken down | Have alerts and scripts allow for a restart |
| Beside a stalled campaign, tasks that are linked to it through others' inputs wait once they pin an eighth of the buffer | They no longer fill the buffer, which slowed or stopped every campaign | Suspend the stalled campaign, as `why` says, or submit it with `may_step_aside` |
| Promise 1 no longer covers a copy that was gone and that an old disk brings back, if it leaves the buffer no way to finish. It is written off, and read again | A small buffer no longer gridlocks until an owner suspends a campaign | None |

### Fixed

- A copy that came whole after its read had been given up was deleted while claimed, and read again.
- Outputs could stay on one copy if every node that could take a second was silent when the repair began.
- A paused or cut-off storage node could stop all commits for 19 s. It is now worked round after one.
- With a hot file on such a node, campaigns that shared inputs with its readers could stand still for 25 s.
- A coordinator that rejoined just after a partition healed could stop all commits for 9 s.
- Workers could stay on a failed relay for so long that their finished attempts were started again.
- `submit` and `resume` could answer "queued" for a campaign that started seconds later.
- Changing etcd by two minor versions crashed the other members, and an older etcd could not rejoin.
- A witness that had crashed could vouch for a mark that was not yet on its disk.
- Manifests whose callers had left could keep the leader from answering any.
- Campaigns with several inputs a task from one cartridge could cost thousands of needless mounts in a
  small buffer.
- On later Pythons, an upload that its node ended could be reported as a broken connection.
- Commands failed on a terminal that lacks a name's letters.

### Changed

- etcd 3.7 is accepted.
- `why` says which input is unreadable, and which stalled campaigns a queued one waits behind.
- Repair no longer slows with the number of campaigns, and small manifests come at once.
- A coordinator that returns gets its share of the workers again.
- The Python client takes paths as text too, and `wait` a single name.

## Revision `6fd7320`

Upgrade by restarting one node at a time. The protocol and the stored formats keep their versions, so
old and new nodes, clients and backups work together. Copy `deploy/systemd/` again.

### Breaks

| change | gain | upgrade step |
| --- | --- | --- |
| Commands run in a user namespace that hides `secrets/`. Setuid programs gain nothing there, other users' files show as `nobody`'s, and a command cannot call `carousel` with its worker's bundle | A payload cannot read the worker's token | Start workers that need these with `--no-hide-secrets` |
| `submit` refuses a campaign that fits only if its files land on the right nodes. Those already accepted go on | A lost copy cannot gridlock the buffer | Raise the cap to what the refusal names, or give the tasks fewer inputs |
| `retry` leaves deferred or abandoned tasks with several inputs deferred until the buffer has room, and says so | A retry cannot gridlock the buffer | Have scripts `wait` for such tasks |
| `[tape] disk_lifetime_s` defaults to 4 hours, not 48 | A wiped gateway's pins end sooner | Set it to `172800` for the old pins |
| A coordinator starts only with 200 MB free on its disk; a single one with 16 MB | It waits for room and says so, instead of crashing | Make room before its restart |
| The worker's systemd unit empties its cache folder at each start | A killed worker's scratch files do not pile up | Keep nothing else there |

### Fixed

- `submit` could be answered just before a delete, sent again on a new connection, took one of its files.
- A drain could remove a copy of an output while its other holder was away.
- Losing a copy, a failover or a `retry` could gridlock a small buffer, and planning could loop.
- etcd's alarms, a damaged member and a coordinator's full disk needed an operator.
- Clients and `status` did not follow a coordinator to its new address.
- `status` could show stale output usage, drives and alarms.
- Fetches timed out when 1,000 workers first met a storage node. When as many returned from a
  partition, the leader could spend all its time on callers that had left, and answer nobody.
- A leader could crash if a read broke just as the tape service reconnected.

### Added

- `carousel worker --proxy URL` reaches the cluster through an HTTP proxy.
- `[tape] mover_hosts` spreads the gateway's copies over further machines. Upgrade every machine
  before you add the key: older nodes refuse it.
- `status` marks a storage node as `checking` while copies that it has lost may not all be counted.
- Alarms and `why` name the storage node that something waits for, and outputs that wait for room.

### Changed

- `submit`, `resume` and `retry` wait only for those absent storage nodes that may still delete their
  files. They answer "queued" only if room cannot be made within `storage_grace_s`.
- A file with many readers to come is read again before its absent node is written off, if they fill
  the buffer.
- A worker that is silent for a quarter of `worker_grace_s` gets no tasks, and its late attempts are
  duplicated.
- A campaign whose tasks all fail is probed ever more rarely; `pause` and `resume` ends the wait.
- A worker ends the processes that a killed worker of the same cluster and user left behind.
- A coordinator listens on one address of its host name: the IPv4 one, if it has both kinds.
- `plan` is closer for urgent campaigns and cramped sites.
- The systemd units never stop restarting.
- Failover, commits, uploads over TLS and `simulate` are faster, and `submit` and `plan` take less
  memory. `simulate` plays a pool of over 50
  nodes with 8 workers.
