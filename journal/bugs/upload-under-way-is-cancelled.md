# An attempt that had found room was stopped in mid-upload

**Found** by a model tester, on real processes, with a slow link and no fault: two tasks took four runs. [A fix](small-campaign-waits-behind-dead-destination.md) had extended the giving up of slots to every campaign.

**Cause.** A worker said that an output waited for room, and never took that back. So a long upload counted as waiting.

**Fix.** It also says when two nodes hold room for the output.

**Test.** `test_an_attempt_that_has_found_room_keeps_its_slot_while_it_uploads`, and `test_an_output_that_has_waited_for_room_says_when_it_has_some` in `tests/storage/test_space.py`. Both failed without the fix.

**Rerun.** The script holds, with its trigger and without.

**Cost.** One more row in a report. The upload of a second copy alone, after a node was lost, still counts as waiting, and by the code so may one whose worker reconnects just as it finds room.
