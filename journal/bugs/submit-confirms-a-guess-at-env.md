# A submission told whether a guess at another's hidden `env` was right

Found by a model tester, on real processes. It was seen once, and has no script.

**How it showed.** A file equal to another owner's campaign got "submitted before", with exit 0. With another value in `env` it got exit 2.

**Cause.** A repeat was known by its content alone.

**Fix.** An owner who submits under a name that is another's is refused, whatever the content.

**Test.** `tests/coordinator/test_access.py`, `test_a_submission_tells_nothing_of_anothers_campaign_of_its_name`.

**What failed, and wrong guesses.** Nothing failed.

**Cost.** A former owner who repeats a submission after an `assign` is refused too.
