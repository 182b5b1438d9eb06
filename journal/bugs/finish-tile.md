# The page gave a finish time while a campaign had no forecast

**How it showed.** A model tester found it. With one deadline at risk it said "in 9 s", with minutes of work left.

**Cause.** The case of a late campaign came first.

**Fix.** The figure is "unknown" in both cases.

**Test.** In `tests/web/test_page_figures.py`,
`a_late_campaign_does_not_date_the_end_of_one_that_has_no_forecast`. The tester left steps, and no script.

**Cost.** None.
