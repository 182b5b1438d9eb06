# Slow receivers hold the drives up

**Problem.** On 220 machines the drives waited for 17% of the time, with the buffer 5% full: [the second table](where-the-time-goes.md#the-second-table-at-51e0e54b-with-the-new-scheduler).

**The question for separate machines.** Do the changes below each gain on a few machines, some with capped links? And does the whole job then hold 7 GB/s for five minutes, while a storage node and the leader are killed?
One machine has neither slow links nor the cores for 7 GB/s through three hops.
