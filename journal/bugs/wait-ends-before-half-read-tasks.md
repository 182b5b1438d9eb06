# `wait` ended behind held tasks, though tasks with some of their inputs then ran

Found by the trials of `tests/trials/sick.py`, on 2 of 600 fresh seeds.

**How it showed.** A campaign was `held` with open tasks, and then committed one or two more.

**Cause.** It counted as held once nothing more would be read *for its own sake*. On seed 3493 it was a `with_raw` step whose files were staged, and whose parent was still running on them.
On 3545 a half-read task was completed, to free its stake, when a production had left room.

**Fix.** A step is not held while its parent is at work. Nor is a campaign with stakes, until the site is at rest.

**Test.** `tests/trials/test_sick.py`: `no_wait_ends_while_a_task_with_some_of_its_inputs_may_get_the_rest`.

**Cost.** With stakes, `wait` [goes on while other work runs](wait-hangs-on-a-busy-site.md).
