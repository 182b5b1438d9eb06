# The trials' owner asked for ever for a redo that named an abandoned task

Seeded trials found it. `bench/trials.py 1 --steps --first 91100195` and `91100276` never finished at 51e0593 and at
f24c93a: "no answer: step0 is running [...] 1 of them wait for others of their datasets". The fault was the trials',
and the product is unchanged.

**Cause.** A redo was cancelled, so a step's last task waited, `held`, for what that had left, as the manual says.
`why` advised `carousel redo c0 --name NEW --task TASK`. The simulated owner named every task with no valid output,
which here took in tasks of `c0` that it had abandoned. The core rightly refused: "2 of these tasks of c0 have no output
to supersede". The owner asked the same again at each audit, a thousand times. So a call was always open when the trial
looked, and it reported "no answer", though every call was answered.

**Fix.** The owner names only the tasks whose last redo was cancelled before it committed them, by the checker's own
books (`tests/trials/production.py`). No rule, limit or seed has changed, and the step must still finish.

**Test.** `tests/trials/test_production.py`,
`test_the_owner_redoes_what_a_cancelled_redo_left_and_no_task_that_was_abandoned`. Its seed fails without the fix. Both
seeds pass at 51e0593 with this change alone.

**Cost.** None.

**On the way.** The diagnosis looked like a hang of the step, because it prints a campaign's own figures, before they
are folded into the account that users see. That account said `held`, and named the cancelled redo.
