# A request whose body came after its token was revoked was carried out

A model tester found it on real processes. The headers came, the token was revoked, and 20 s later the body deleted a
campaign's outputs.

**Cause.** The token was judged once, before the body.

**Fix.** The token and the owner are judged again before each step, until the request has recorded something, and once
more after a submission's review.

**Test.** `tests/coordinator/test_calls.py`, `test_a_token_is_judged_again_once_the_body_has_come` and
`test_a_submission_under_review_is_dropped_with_its_token`. It fails on e457525. The tester's script now holds, with its
trigger and without.

**Cost.** None that shows. A request that has begun to change the catalog runs to its end, since half a redo is worse.
