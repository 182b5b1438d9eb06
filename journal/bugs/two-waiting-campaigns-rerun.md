# Two campaigns whose outputs found no room threw each other's work away for ever

**Found** by a model tester, on real processes, in [a fix](small-campaign-waits-behind-dead-destination.md) that was half an hour old. With no room for one more output, every slot ran a task again each 20 s, and nothing committed.

**Cause.** A campaign counted as able to use slots although its own outputs had just found no room. So each evicted the other.

**Fix.** A campaign that has had an output wait since its last commit takes only one slot, after 20 times its patience. One that was held back for its destination starts afresh.

**Not done.** The tester's guess was that such a campaign should evict nobody. But its output may have been one odd, large one, and it would then wait for as long as the other's destination is dead.
Comparing the outputs' sizes has the same flaw.

**Test.** The last two in `tests/core/tasks/test_giving_way.py`. Both failed without the fix.

**Rerun.** The script holds, with its trigger and without. It watches for 70 s, and so does not see the one rerun every five minutes that remains.

**Cost.** That rerun; and the same wait for a campaign whose last output was too large.
