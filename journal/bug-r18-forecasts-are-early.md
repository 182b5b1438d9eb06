# Forecasts can be far too early, and `why` can omit the remedy that helps

**Open.** Both were in the project's own records: [forecast-errors](forecast-errors.md) and [what-is-in-the-way](what-is-in-the-way.md). No fix has been tried.

Two bounds had been eased with no review. That of `test_arrivals_abandon_no_task_that_is_half_read` is 1.25 again, and holds. The plan for the urgent campaign in `test_the_forecast_is_near_the_simulation`
does not meet its first bound of 5%: it was 5.05% off, and after the scheduler's fixes is 8.3% early. That bound is back as an expected failure, beside the 10% that holds. No test shows the fault of `why`.
