# Ten million staged files

**Problem.** With 3 million staged files on 12 nodes, no leader outlasted a failover. Each made an object for every copy, and a tuple for
every ready task, in one turn of its loop, missed its lease, and was replaced by one that did the same. A node with a million files took 43 s to
start, since it read each one through, and with 3 million its hello no longer fitted a frame.

**The roofline.** A copy is 20 bytes: its number, its file and its size. Ten million are 200 MB, or 0.2 s at 10 Gbit/s. Booking one takes about eight
gathers and scatters at 5 to 10 ns, and queueing its readers some twenty more. So one core needs 2 to 3 s in all, against 50 s at the 5 µs of an object.
But commits need none of that: only a portion of it has to come before the first dispatch. A node has to read a million names, which takes about 1 s.

## Options

| design | verdict |
| --- | --- |
| Objects as before, made over many turns | Reckoned, not built. It saves the lease, but takes 50 s in which nothing is read from tape, and 5.7 GB |
| Every copy in columns, in every state | Not built. The rules for spares, given-up reads and moves are subtle and rare, and would all have been written anew |
| Columns indexed by file | Not built. It is the simplest, but 22 bytes for each of 200 million files, and a node's loss would cost a pass over the archive |
| **Columns for the staged copies that count, and objects for the rest** | Chosen. The delete rules still judge one object at a time, in the same function |

Each node has a table of 32-byte rows, in the order in which they came. An index of 6 bytes for each file finds a row. A hash table would be sized by
what is staged, but is slower both in Python and in NumPy.

## What each change does

- **Pages.** A hello says how many pages follow, and the node is not heard until the last. So no rule needs to know of a node that is half known.
- **Taking in.** The listing then joins the table by 131,072 rows a step. No read is ordered and no plan begun meanwhile, but tasks run.
- **Deleting many.** A cancel would have made ten million objects. Unclaimed copies now simply stay staged until their turn, 4,096 at a time on each node, so a new
  claim keeps them with no rule of its own. Spares wait in an array. A node that finishes none still gets the next portion after 5 s.
- **Ready tasks** past the first 16,384 of a campaign are packed at 20 bytes. So `MAX_READY` rose from 262,144 to 10 million.
- **Budgets** count a large buffer beside the loop, and meanwhile keep the last count. The guard's early files and the stakes became flags by file.
- **The node** reads only names at its start, and checks the newest 4,096 copies, which are those that a power cut tears. It checks the others afterwards. That is
  safe because every fetch is checked, and because a copy is checked before it is reported as fsynced, which is what lets a spare go.

## What the first runs showed

The first version had the columns and little else. At 10 million, on a busy machine, it changed leaders once and committed a new attempt after 2.1 s. A thread that sampled
the loop then found these:

| turn | cause | cure |
| --- | --- | --- |
| 0.3 s, again and again | Each change of a node's room listed the whole buffer, to find copies that had turned up | The buffer names those |
| 7.7 s | Dispatch dropped every ready task of absent nodes in one step | Dropped tasks count against the step's allowance |
| 23 s | Millions of tasks with several inputs came due at once, and were started one by one | Complete ones start together, and others 4,096 at a time |
| `status` took up to 11 s | It waited for the count of the buffer | It goes by the last count |

A wrong guess: nodes kept going away in those runs, which looked like a starved leader. The played nodes sent a heartbeat only every 3 s.

The table made the scheduler dearer: 24.2 µs a task against 20.5 (`bench/scheduler_cost.py tasks`, 200,000 files, the better of two runs). Taking a copy's three usual changes in batches
won that back. Four runs side by side, on a busy machine, gave 31.5, 24.0, 20.1 and 20.0, against 32.4, 20.6, 21.5 and 20.6 before the columns.

`bench/digests.py` cannot vouch for this change, since copies now come back in another order. Instead half of the seeded trials have pages of 1 to 5 copies, and portions of 1 to 10.

An attempt at figures on a quiet machine gave none: three benchmarks ran side by side, and none ended within the limits set for them, of 100 and 175 s.

## What still grows in one turn

- A node's loss or return passes over its table once.
- A plan's start and end list the buffer a few times.
- A cancel goes through all of the campaign's inputs, in the catalog and to say what it frees. That is the longest turn left.
