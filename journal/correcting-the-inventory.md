# Correcting an inventory entry while campaigns run

The inventory could only grow. One wrong size held its tasks for good, the right listing was refused,
and `failures` said that nothing had failed. A file's size and checksum had been taken for constants
everywhere: in plans' certificates, in adopting a node's copies, and in the workers' caches.

These choices were reasoned, not measured.

| option | for | against |
| --- | --- | --- |
| A new file id for the new content | old copies and outputs are told apart for free | every task list that reads it is an immutable, mapped blob, and would have to be rewritten: 20 million rows for one shared calibration |
| Change the entry under the running tasks | nothing else is read again | a larger size voids the certificate against gridlock, and the guard would release other sizes than it counted |
| **Change the entry between a `defer` and a `retry` of its readers** | both exist and are in the fault trials; a larger task is admitted like a new one | the readers' other staged inputs are read again |

The cost is at most the campaign's budget of buffer, once, and the command says so before it acts.

Copies and attempts are numbered from one counter. So a single number for each file, its floor, does
three jobs: a copy below it is never adopted, even by the next leader or from a node that was away;
it is the edition in a worker's cache key; and a committed attempt below it came from the old
content. `outdated` is therefore derived, and no record lists outputs. The column is zero pages until
it is written.

Two things were missed at first:

- Withdrawing claims does not remove a copy that is on order, or on a node out of reach, and the
  retry claims it again in the same step. The buffer has to give such copies up itself.
- `retry`, `redo` and a submission that is on its way can each claim a retired file. Rather than
  guard three commands, the scheduler holds any open task that needs one, as for a dead cartridge.

A file written anew with the same size and no checksum cannot be told from a repack. `correct` takes
a new place for a new content and `add` takes it for a move, since a wrong guess in `correct` costs
only a read. Offsets that were estimated from an order are not compared, as one corrected size shifts
all those after it.
