# A bad host that was alone at the start committed cut outputs in silence

**Found** by a model tester, before any release had the usual list. One host cut each input, and the script dropped `zcat`'s status. A good host joined a few seconds after the submission.
7 of 30 outputs were cut, there was no alarm, and `wait` exited with 0.

**Cause.** With one host, [the usual list](../cut-outputs.md) comes into force from that host's tasks, and so had `gzip:1`. The good host's first result shortened the list.
Only a line in the history said that earlier commits may have had that failure. A pool of pilots often starts with one host.

**Fix.** When a list in force loses an entry, the catalog notes which tasks of that revision have committed. They raise `outputs_doubtful`, and the campaign and its steps end as `held`.
`redo --doubtful` runs those tasks again. A `may_fail` entry for the dropped failure also ends the hold, since the tasks would then have committed in any order.

A result could pass the longer list and commit after the shorter one, within one step of the leader. Those results are now judged again.

**Rejected.** To wait for a second host would stop every site that has one machine. To redo the tasks unasked would read tape again for a harmless probe that only the first host fails, such as `nvidia-smi`.

**Limit.** If no second host ever runs the campaign, nothing shows the fault.

**Tests.** `tests/core/tasks/test_usual_failures.py`, and `tests/cli/test_usual_failures.py` on a real cluster.
