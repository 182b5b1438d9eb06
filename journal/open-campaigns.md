# Campaigns that grow

An observatory writes new files for all ten weeks of a pass. A task list was an immutable blob, and
every column, index and plan was sized by it.

## Options

These were reasoned from the code, and only the last was built.

| option | why not |
| --- | --- |
| Each batch is a linked campaign | The scheduler needs no change. But every verb, the manifest, delivery and second steps must fan out; each batch gets a budget and a breaker of its own, so a sick campaign takes many; and batches count against the limit of 100 campaigns. |
| Grow only while the campaign has no claims | Safe and small, but a ten-week pass would take in its first new file in week ten. |
| Append at once as deferred tasks, and retry them | The guard's fixed orders are computed from a campaign's whole list. A longer list can change them, so a failover between the append and the next plan could lose the certificate. Plans in flight would also meet columns longer than their own. |
| **The longer list waits, and joins with a plan** | Chosen. |

`TasksListed` makes the longer list durable, with no claims. The replanner treats the campaign as a
joiner with that list, and `TasksAdded` swaps it in within the step that adopts the plan. No other plan
is in flight then, and the index from files to tasks has been built in the same job.

Nothing records which files are due. They are those that match and that no task reads, so a new
leader looks again, and a file whose calibration comes a day late is picked up by the same rule.

## What it costs

The whole list is rewritten, which keeps it one mapped file for every reader, and a plan is made. At
20 million joined tasks that took 57 s on a busy machine, against 59 s for the submission, and the
leader never stalled for over 0.5 s. Published blobs are kept for a day. So after growing, a campaign
rests for 90 µs a task, which bounds the work at 3% of the time and the lists at 48 a day at that size.
The first version also rested after a look that found nothing, and so made the first real batch wait
half an hour.

## What the trials found

`bench/trials.py --changing` splits each campaign of a random site into as many as five parts, and
corrects inventory entries under them.

- **An attempt could win another task.** Assignments go out before the log is durable. A deposed leader
  could start row 100 of a list that was never recorded, and its successor could put other files in
  that row. The checker tripped over a run of a task that the books lacked. Added rows now get a floor.
- **Parts that each fit can wait for ever.** Only the new tasks were reviewed at first, to save time. In
  1 of 800 seeds, with a tiny buffer and much-read files, the longer list had no order. It is now
  reviewed whole, and refused with an alarm.
- A corrected size unbalanced a redo's input bytes. All three sums now follow the inventory.
- **The check for an old content was empty** for its first 400 seeds: a simulated worker forgets an
  attempt's inputs. A planted fault that went unnoticed showed it.

Of 1,000 fresh seeds after these, 998 passed. In seeds 5262 and 5637 the inventory grew, which moved the
nodes' shares, and a node refused a read that had been ordered under its old share. The checker takes
any such refusal for a fault. With that rule off both finish, and keep every promise. It is not mended.

## At 20 million tasks

This run came before `0a948ca`, which reviews the whole list at each growth, so taking in files may now be slower.

`POLARS_MAX_THREADS=4 python bench/inventory.py 20000000` times whole commands through the client,
with one coordinator and an open campaign of 20 million tasks that each have a shared input of their
folder. One run, on a busy 32-core AMD EPYC VM. The leader never took over 0.5 s to answer another call.

| Command | Time |
| --- | --- |
| `inventory add` of all, and of 2,000 more | 25 s, and 1.4 s |
| `inventory list`; `--uncovered`; `--to`, with every file | 2.2 s; 3.6 s; 6.1 s |
| `submit` | 59 s |
| Taking in 2,000 more files; `inventory correct`. Each waits for a new plan | 57 s; 56 s |
| `inventory retire`; `inventory outdated` | 5.6 s; 0.1 s |
