# `wait` exited with 0 for a cancelled campaign whose outputs were not delivered

**How it showed.** A model tester found it. An idle open campaign was cancelled while its destination was down: "5
of 5 tasks committed, 5 undelivered", exit 0.

**Cause.** Only the state `done` was held back for deliveries. The client, the hooks and the account each had a
rule of their own for what has ended, and for what is complete.

**Fix.** `CampaignStatus.ended` and `.ending` are the one rule. A cancelled campaign that owes outputs has
`pending` set, to `delivering` or `held`, and has not ended; nor has its root. A revision that is withdrawn and not
yet redone keeps its campaign and that one's steps open from the first moment.

**Test.** In `tests/core/views/test_figures_endings.py`, `a_cancelled_campaign_has_not_ended_while_it_owes_outputs`,
`nor_has_the_root_of_a_cancelled_redo_that_does`, `nothing_is_complete_between_the_two_steps_of_a_redo`. The
tester's script holds, with its trigger and without.

**Cost.** A field in the status. `wait` after `cancel` lasts as long as the delivery does.

**On the way.** Showing such a campaign as `delivering` would have turned its cancelled tasks into open ones in the
books.
