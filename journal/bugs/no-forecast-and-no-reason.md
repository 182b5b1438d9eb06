# A campaign had no forecast, and no reason for that

Found by a model, on real processes. It breaks M3. 0.4.0 has it too.

**How it showed.** A running campaign whose redo was paused had a null `forecast_at` and an empty `no_forecast`. The tester's record also had that for a moment for new requests, and for steps with no open task. A campaign that was only delivering had it all the time.

**Cause.** The forecast and the reason were set apart, in five places. A family lost its forecast to any member, but took the reason only from the member that was furthest behind.

**Fix.** A family takes both from one member. Any other row that has not ended and has neither gives what it waits for, by one rule at the end of `account.fold`. A request says if it knows of no drive.

**Tests.** `test_a_campaign_whose_redo_has_no_forecast_says_so` in `tests/core/views/test_stalls.py`, and `test_the_wait_for_tape_is_why_there_is_no_forecast` in `tests/core/outputs/test_archiving.py`. Every trial now checks each status for it.

**Cost.** `status` says `unknown`, with a line of explanation, for a campaign that is delivering or idle, where it had an empty cell.
