# A cap that is lowered below what half-read tasks hold stops all work

**Open.** A model tester found it. Tasks with two inputs had 430 kB of first inputs staged, and the cap became 300 kB. No campaign
read again until that one was suspended and resumed. Lowering the nodes' `buffer_bytes` does the same.

**Cause.** The staged files are claimed, so they stay, and any read would be above the cap.

**Tried.** Nothing but [the advice](lowered-cap-blames-bystander.md). Going on needs claimed files to be deleted, or the cap to be
passed, and that choice is left to the operator.

**A sibling**, seen in the simulator only. While the buffer is over its cap, `shares.options` offers the split in which each node keeps
what it holds, though that passes the cap. If the tasks have a proof under it, it is recorded, never comes into force, and the leader
plans again at once, until there is no such proof or another split will do. With plans that take no time, virtual time stood still.
Passing `tightest` through `_possible` has mended it.

**Test.** In `tests/core/plan/test_splits.py`, `work_goes_on_under_a_cap_that_is_below_what_half_read_tasks_hold` is expected to fail.
`the_leader_chooses_no_split_that_passes_a_lowered_cap` guards the sibling.
