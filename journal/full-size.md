# A coordinator with 20 million files

Three aims: a submission of 20 million tasks must not push other campaigns' p99 past 250 ms, the
coordinator must fit in 4 GB, and a commit must cost no more than with 2 million files. Current
figures are in docs/reference/performance.md. Those here are single runs of `bench/coordinators.py`, or of one
step alone.

## Stalls

A thread sampled each coordinator's loop whenever it was late. We expected the disk, since a
submission fsyncs 0.5 GB beside etcd's log. But every slow append during one came with a
stall of the loop.

| what held the loop | for | now |
| --- | --- | --- |
| `inventory add`, touching 0.7 GB of fresh memory | 1.4 s | a thread fills rows that nobody can see yet, and the record only swaps views |
| the same and other large records on a follower, whose relayed workers wait too | as long | a thread applies them |
| each checkpoint, copying the changed pages | 0.2 s | see below |
| summing a new campaign's bytes, and claiming its files | 0.19 s; 0.53 s for a list in no order | a thread counts the readers of each file first, and adding that column takes 7 ms |
| `np.isin` over the 200,000 staged files, at each new plan | 81 ms | 7 ms with a table |

The benchmark's list is in the inventory's order, so it would never have shown the 0.53 s. That came
from timing the two passes on a shuffled list.

## Checkpoints

Pages of 2²⁰ tasks were meant to make a checkpoint cost what had changed. But a sweep takes
cartridges in a mixed order, so under load every page changes, and each checkpoint copied all task
columns at once: 0.4 GB, in one turn of the loop.

Smaller pages would need a new format, and a shuffled list would defeat them too. Patching the last
checkpoint's pages with the changed rows would not help the first checkpoint of a term. Neither was
built. Instead the catalog goes on while a thread copies one page at a time, and until that is done
each record first puts by the rows that it will change. The thread lays those over its copy. Every
page is still compressed and sent each time, which is work that grows with the archive.

## The bulk process

Peak anonymous GB for one step alone, on 8 million files (6 million for the last row):

| | before | after | how |
| --- | --- | --- | --- |
| resolve a task table | 1.50 | 0.87 | the upload is read a million rows at a time, against one index |
| `plan` | 1.43 | 0.79 | reads are timed in parts, not in ten columns of floats |
| compare an inventory | 1.74 | 1.51 | columns are freed as they are converted |

Arrow's system allocator in place of its own took a tenth off the first and the last. Telling Polars'
allocator to return memory at once gained under 0.1 GB more, and was left out. Reading the inventory
in parts and joining them made it worse, 2.9 GB against 2.7, since Polars copied them into one.
Checking each part alone would help a repeated listing, but a first one must be whole to be written.

These three steps now run one at a time. `plan` used to run on a thread of the leader, which took it
from 2.8 to 6.0 GB.

## Mapped pages

The leader kept the whole inventory mapped for the sake of its names, so the columns that it had
copied stayed resident. The names now have a mapping of their own. That lowers the figure, not the
need: such pages are the kernel's to drop either way. Unmapping the rest now and then would only have
hidden them, and was not done.

## Growth

A commit once cost a third more with 20 million files than with 2 million, and we blamed cold
memory. After the changes above, 16,000 commits a second took 0.79 of a core with 1 million files and
0.78 with 8 million, and saturated runs show no difference at 20 million. So the checkpoints' copying
is the likelier cause, but the changes were not measured one by one.
