# An unquoted `+2` or `0o644` in a command was passed on in other digits

A model tester found it on real processes. `tail -n +2` ran as `tail -n 2`.

**Cause.** `tomllib` keeps no spelling. **Fix.** The file is parsed once more with each such number replaced by a float, which is refused already. That needs no parser of our own to tell numbers from strings. Keeping the
spelling would have changed the meaning of `1_000` in silence. **Cost.** Such a number needs quotes.

**Test.** `tests/inputs/test_tables.py`, `test_a_number_that_would_be_respelt_is_refused`, which fails on e457525. The tester's script now holds, with its trigger and without.
