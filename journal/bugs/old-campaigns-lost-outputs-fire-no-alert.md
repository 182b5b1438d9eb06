# Lost outputs of a campaign with 200 later ones fired no alert

Found by a model tester, with a real Prometheus.

**How it showed.** `status` said LOST, and no alert fired in 11 minutes. Nor did `status` list the campaign.

**Cause.** The two rules about outputs read `carousel_campaign_*`, which only the campaigns on the first page have. That page took its campaigns with an alarm from those that had been examined, and an ended one is not.

**Fix.** Both rules read `carousel_alarm`, and keep their label `campaign`. The page asks the keeper of the outputs which campaigns have an alarm.
It also lists three whose outputs are short of a copy. Otherwise a repair of old campaigns' outputs showed nowhere, and an operator could take the next rack down too soon.

**Not enough.** To list the campaign would have made the old rules fire, but only while fewer than 200 others have alarms.

**Tests.** The cases `outputs_lost` and `outputs_stranded` in `tests/web/test_metrics.py`, and the last test of `tests/coordinator/test_survey.py`.

**Cost.** Sites must install the rules again. The alerts end two minutes after their alarms, and their value is 1 and no longer a count.
