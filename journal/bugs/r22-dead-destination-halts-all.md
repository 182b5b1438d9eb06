# One campaign's dead destination filled the output area, and every other campaign stopped

**How it showed.** A model tester found it. One campaign delivered with `drop` to a folder that could not be made. Another, with a
working destination, had no commit after 60 s.

**Cause.** Only outputs that wait for a step were kept to a part of the area.

**Fix.** A campaign with `drop` starts no task while its undelivered outputs take half of the room that others leave below 85%
(`core/outputs/room.py`). Several such campaigns each take half of what is left. Lost outputs are not counted, or they would hold
their campaign for good. `why` says so.

**Test.** In `tests/core/outputs/test_room.py`, `a_campaign_whose_destination_takes_nothing_keeps_to_its_part_of_the_area`.
The tester's script now holds, with its trigger and without.

**Cost.** A campaign runs about half as far ahead of its destination as before.

**On the way.** Attempts that are running are not counted, since that would slow a healthy campaign whose tasks are long. If their
outputs alone are half the area, it still filled, until the nodes [came to refuse them](running-attempts-fill-the-area.md).
