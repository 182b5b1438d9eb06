# A refused delete's advice cost a running campaign outputs

Found by a model tester, on real processes.

**How it showed.** The advice was `amend --no-destination`, and then a destination again. Intermediate outputs that committed and were read between the two reached no destination.

**Cause.** That is what becomes of intermediate outputs with no destination, so the advice was wrong for a campaign that may still make some.

**Fix.** Such a campaign is told to wait, since missing files are delivered again once they are read, or to name another place. Its alarms no longer offer `--no-destination` either, which the tester's script then showed. The command stays, and says what it will cost.

**Test.** `tests/core/outputs/test_lookout.py`, `test_nothing_advises_a_running_intermediate_campaign_to_do_without_a_destination`.

**What else was considered.** To keep every output of a campaign that has ever had a destination would stop the production of an owner who has given that up for good.
