# A step's priority and deadline counted for nothing when slots were shared

**Found** by a model tester, on real processes. A step of priority 5 made no commit in 15 s, while a campaign of priority 1 made 120. 0.2.0 has it too.

**Cause.** Weights for slots were a by-product of sharing out the drives, which leaves steps out. So a step always weighed as the lowest priority does.
The forecast had the same gap.

**Fix.** One function ranks all campaigns for slots, steps included, for the scheduler and the forecast. It also runs when a step starts or is amended, and in each round,
since steps go on when nothing is read.

**The fix made a bug.** Another model tester gave an intermediate campaign priority 5, its step none, and a third campaign 1. The step starved, and paced its parent to a stop.
Before, the step had weighed as much as the third. A step now ranks at least as high as a campaign that it paces.

**And that made another.** The lift first lasted after the campaign had ended, since its outputs still fill the area. A third model tester then amended the step to -10, and it kept every slot: 150 commits to a rival's none.
The reason was wrong. A rival that lacks room for outputs takes no slots, so the step gets them whatever its rank. An ended campaign now lifts nothing. The test of the lift had used an ended one, and now uses one with a task left.

**Not done.** Putting steps into the drives' ranks too would have been shorter. But a campaign that outranks only a step would then count as urgent, and get visits of its own.

**Test.** `tests/core/plan/test_allotments_of_steps.py`. Its cases failed without the fixes, but for those that show what stays the same.
Its first version had one worker, whose eight tasks ended at one instant, and equals split the slots 7 to 1: slots that fall free together go to one campaign.

**Rerun.** The scripts hold, with their triggers and without.

**Cost.** None on a site without steps. A step that has a lower priority than its parent now really gets fewer slots. A step's deadline goes by the tasks that it has formed so far.
