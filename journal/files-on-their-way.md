# Large files on their way to the nodes

**Problem.** With Helix's files of 2 GB, 24 drives on 204 machines gave [5.6 to 6.3 of their 7.0 GB/s](where-the-time-goes.md#the-third-table), with no fault and the buffer under 21% staged.

**The question for separate machines.** Does the job hold 6.9 GB/s for five minutes with such files, while the leader and a storage node are killed?
One machine showed the causes at a hundredth of the size. It cannot show what the real rate does to machines whose links share their cores, in both directions.
