# Each cancelled sum took a group further past its `--outputs`

**Ended** by [counting every output](../group-outputs.md), which replaces the fix below. The rest of this entry tells of the time before.

Found by a model, while trying to fix [what a cancelled step leaves](cancelled-step-lifts-group-outputs.md), and then shown on real processes.

**How it showed.** A group with a limit of 50 kB kept 300 kB after its sum was cancelled. It submitted the production again, and made 300 kB more. We had written that such a group gets no more room.

**Cause.** A step that was gathering lifted its parent's limit, however much the group kept already.

**Fix.** In a group that is at its limit, the first campaign of a production is not exempt unless it has committed before. `why` gives what the group keeps, and what to delete.

**Wrong guess.** The first fix stopped new intermediate steps too. But such a step may be what has to read the outputs that fill the room, before they can be deleted. Campaigns that have begun stay exempt as well, or a group that hovers at its limit would have their results discarded.

**Tests.** `tests/core/outputs/test_group_room.py`: `a_group_that_a_cancelled_sum_left_past_its_limit_begins_no_further_production`, and the next.

**Cost.** Such a production starts only once its group is under the limit. Its last step could not have run before then.
