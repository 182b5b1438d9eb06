# A campaign had a finish time while its destination was failing

**How it showed.** A model tester found it. Its row advised adding a worker, and it was later said to have finished
minutes before its last delivery.

**Cause.** Deliveries were looked at only once all tasks had ended, and never moved `finished_at`.

**Fix.** While a delivery alarm stands there is no forecast, and `why` gives that trouble in place of an ordinary
limit. The last delivery is the finish.

**Test.** In `tests/cli/test_campaigns_step_books.py`, `a_campaign_whose_destination_fails_has_no_forecast_and_points_to_it`.
In `tests/core/views/test_figures_endings.py`, `a_campaign_finishes_with_its_last_delivery`. The tester left steps, and no
script.

**Cost.** Its steps have no forecast meanwhile either.
