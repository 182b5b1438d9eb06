# The second try of a `retry` said that nothing had changed, and the third acted again

Found by a model tester, on real processes, with the script `record/repeated-retry-denies-or-acts-twice.py`.

**How it showed.** Three tries with one `Carousel-Call`: the second answered "nothing to change", and the third ran the task once more.

**Cause.** As in [retry-after-lost-answer-runs-twice](retry-after-lost-answer-runs-twice.md).

**Fix.** The same. A repeat is now also matched by what it asks, and not by its id alone.

**Test.** `tests/coordinator/test_calls.py`, `test_a_repeat_gives_the_first_outcome_and_takes_no_further_task`.

**What failed, and wrong guesses.** Nothing failed.

**Cost.** None.
