# A pattern with `**/` left out the files in no subfolder

Found by a model tester, on real processes.

**How it showed.** `/2026/**/*.fits` matched 3 of 5 files, and `wait` exited 0.

**Cause.** `**` was two `*`, and the `/` after them had to be there.

**Fix.** `**/` is refused in a campaign's inputs, a step's files, a route and `inventory list`, with the pattern that was meant.

**Test.** `test_a_double_star_is_refused_with_the_pattern_that_was_meant` in tests/inputs/test_slips.py.

**Cost, and what else was considered.** The usual meaning was not given, since stored steps, routes and open campaigns would change their files in mid-run, and a `collect` would look in the wrong place. The refusal is the client's, so a bare HTTP caller still gets the documented meaning.
