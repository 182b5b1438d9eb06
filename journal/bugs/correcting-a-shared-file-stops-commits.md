# `inventory correct` of a file that millions of tasks share stopped all commits

**Found** by a model tester, at 5 million tasks: no commit for 53 s, and seven changes of leader. Even `--dry-run` took 7 CPU-s.

**Cause.** `Corrections._readers` ran `np.unique` over all readers, in each review, and `status` counted outdated outputs in the same way.

**Fix.** The readers come in order, so a difference finds the distinct ones. The count is [stored](../whether-an-output-stands.md).
The same scene then stopped commits for 0.5 CPU-s in the dry run and 3.6 in the correction, with no change of leader, on a loaded machine.

**The second cause.** The unfinished tasks gave up their claims in one record that listed them all, and were let in again by two more.
At 10 million tasks, a profile put 3.9 s in the command's turn. Of that, 1.5 s were the record, and 1.8 s four searches for the same readers. The turn that let them in took 0.9 s more.

**The second fix.** If more than four portions (524,288) of a campaign's open tasks read the file, the campaign is queued again as a whole, as by `suspend` and `resume`. That is one small record, in a turn of its own. `apply` does it again if the campaign has been let in meanwhile, so safety rests on that one turn.
The searches go by parts that fit the cache, and are three instead of four.

| state | tasks | longest stop of another campaign's commits, in CPU-s of the leader's loop |
| --- | --- | --- |
| before | 5 million | 4.0 |
| before | 10 million | 5.4 |
| queued as a whole, and searched by parts | 20 million | 3.5 |
| and: no table in `among` for a few files, claims ended by parts | 20 million | 0.7, until the campaign commits again |

Each is one run, at a load of 60 to 100 on 32 cores. A stop may span several turns.

**A wrong guess.** That the long records were nearly all of it. Without them, half of what was left was `np.isin`, which builds a table even to find one value.

**Not tried.** To defer the tasks in portions before the correction is recorded. The plan would still let them all in by one record, and a failover would leave tasks deferred for a correction that never came.

**Cost.** Such a campaign loses all its staged files, its running attempts and its place in the queue, also if only a part of its tasks read the file. The answer does not wait until it has been let in again.

**Still open.** `inventory retire` of such a file abandons its readers in one record. Tasks that are held, unreadable or deferred are listed too, however many they are. Neither was measured.

**Tests.** `test_a_correction_of_a_file_that_many_tasks_share_queues_their_campaign_again` in `tests/core/outputs/test_review.py`, and `tests/core/catalog/test_bulk_parts.py`.
