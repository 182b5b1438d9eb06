# `fetch`, `link` and `counters` left out outdated outputs in silence

A model tester found it at 71371ca5. After a correction, `Client.fetch` gave 2 of 3 outputs with no failure, and `counters` said "2 of 2".

**Cause.** Only the command `outputs` asked for flaws. It did so before the manifest had waited for a review.

**Fix.** `fetch` and `link` count such outputs in `failed`, `withheld` and `problems`, from a status that is read after the manifest. `outputs` takes its exit status from that. `Counters` has `withheld`, and `counters` then exits with 7.

**Test.** `tests/cli/test_inventory_changed_files.py`, `test_fetch_link_and_counters_count_the_outdated_outputs_that_they_leave_out`.
