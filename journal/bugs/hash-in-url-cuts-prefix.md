# A `#` in a bucket's URL cut its prefix short

A model tester found it on real processes. Outputs for `s3://results/pass#2` went under `pass/`.

**Cause.** The rest was parsed as a fragment. **Fix.** It is refused, with the way to write it, as are a bare `?` and `S3://`, which had been handed to the Azure code. Taking the `#` as text would have split the outputs
of a stored, half-finished campaign between two prefixes. **Cost.** Such a campaign file has to be changed.

**Test.** `tests/storage/export/test_export_races.py`, `test_a_url_that_would_mean_another_place_is_refused`, which fails on e457525. The tester's script now holds, with its trigger and without.
