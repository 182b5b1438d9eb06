# A small campaign waited for as long as another's destination was dead

A model tester found it on real processes, in [an earlier fix](running-attempts-fill-the-area.md). Its script was lost with a machine, so a model rewrote it. Six attempts of a campaign with `drop` wait in six slots to store their outputs. A campaign of one task had not run after 90 s.

**Cause.** Such attempts gave way only to tasks in another campaign's queue. The guess was that the small one's task never got there. In fact it had left: it was an attempt that waited on the busy worker, and nothing counted those.

**A second cause.** The first fix passed its tests, and the rewritten script still failed. There the outputs were so large that none fitted beside two undelivered ones, which were too few for the leader to hold the campaign back. And only a campaign that was held back gave way. One with no destination, whose outputs no node has room for, kept every slot likewise. The script now has both scenes.

**Siblings.** [A probe](tripped-campaign-waits-behind-dead-destination.md) was not counted, nor a task that waits for a lasting or a larger worker. Attempts gave way on workers that the other campaign could not use. `steps/turnover.py` does count waiting attempts and probes, but gives way only to a campaign with no started attempt, so one hung attempt kept all the rest of it waiting. These were found by reading, and the last two shown in virtual time.

**Fix.** One rule for every campaign, in `core/tasks/giving_way.py`. An attempt that has waited for room for a typical run time, or 15 s, gives up its slot if another campaign that suits its worker has a waiting attempt, or a task that dispatch would start. None does while the output area is full for all. The turnover's quicker rule stays beside it.

**Cost.** The work is done again, with no retry used. A campaign that is not held back still gets its share of the slots, so it repeats tasks while others want slots and its outputs do not fit. Keeping it to one attempt was considered and dropped: one oversized output could then stop its sound tasks.

**Test.** `tests/core/tasks/test_giving_way.py`; seven of its cases fail without the fix. The script holds in both scenes, and in its control.
