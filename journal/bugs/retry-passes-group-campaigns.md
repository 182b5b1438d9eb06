# `retry` brought ended campaigns back past a group's `--campaigns`

Found by a model tester, on real processes, with the script `crowds/retry-passes-group-campaigns.py`.

**How it showed.** With a limit of one, four campaigns ran, after all their tasks had been abandoned and then retried.

**Cause.** Such a campaign has ended and given up its turn, but its phase stays `ACTIVE`. The turnstile lets in whatever is not `QUEUED`.

**Fix.** If its group is full, the retry first queues the campaign, as `resume` does, and the answer says so.

**Test.** `tests/core/recall/test_turnstile.py`, `test_an_ended_campaign_waits_its_turn_when_it_is_retried_and_then_counts_again`.

**What failed, and wrong guesses.** An earlier test had three campaigns under way at a limit of two, and looked only after one was cancelled. It was replaced.

**Cost.** None.
