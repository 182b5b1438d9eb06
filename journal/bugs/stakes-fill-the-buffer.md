# Half-read tasks can fill the buffer, and all work then crawls

**Open**, and with no test yet: no quick scene shows it. `python bench/compare.py 10021` does. From day 4, after an outage of the pool, stakes are 75 to 87% of the buffer, and a tenth of the drives read.
It had reached day 8 after 600 CPU-seconds. It is the same before [these changes](../mounts-and-sharers.md). Site 2338 goes the same way under small changes to relief.

**Likely cause.** Once the guard has little headroom and relief has no task, tasks start in the guard's order. That order adds no early files, but may itself need half the buffer,
which then fills beside the stakes that were there. On 2338, following it sooner took stakes from 24 to 95% in a day. Relief has no room left to undo that.

Not tried: following the guard's order only when nothing else can start, or only if it needs little.
