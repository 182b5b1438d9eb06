# `wait` hung while attempts waited for room that only the owner could free

Found by a model tester, on real processes.

**How it showed.** A step's held tasks kept the parent's outputs, and later ones were larger. Nothing named the held tasks. With `drop`, files in the way at the destination did the same.

**Cause.** The lack of room was a cause of its own, and not a wait for anybody.

**Fix.** A parent whose attempts all wait to store is behind its steps, if one of those is sick, and `why` offers `retry`. A campaign whose refused outputs fill its part is `held`. Neither is while other outputs may yet leave.

**Test.** `tests/core/views/test_awaited_steps.py`: `it_ends_if_a_steps_held_tasks_leave_the_parents_attempts_no_room_to_store`, and the next.
