# `inventory correct` of a file that millions of tasks share stopped all commits

**Found** by a model tester, at 5 million tasks: no commit for 53 s, and seven changes of leader. Even `--dry-run` took 7 CPU-s.

**Cause.** `Corrections._readers` ran `np.unique` over all readers, in each review, and `status` counted outdated outputs in the same way.

**Fix.** The readers come in order, so a difference finds the distinct ones. The count is [stored](../whether-an-output-stands.md).
The same scene now stops commits for 0.5 CPU-s in the dry run and 3.6 in the correction, with no change of leader, on a loaded machine.

**Still open.** The unfinished tasks give up their claims in one record, in the same turn as the correction, so that none can commit on the old content. They are also let in again at once.
So the stop still grows with the campaign: 20 million tasks were not tried, and would by proportion pass the 10 s that cost a leader its lease.
A profile at 200,000 tasks puts the command's own turn at 0.2 microseconds a task, which is about a quarter of the stop.
