# Owners' waits used up one common rate, and gave up

**Found by** a model tester.

**How it showed.** Of 300 waits with owners' tokens, 19 ended with `TooFast` in a minute.

**Cause.** All viewers, readers and owners shared 100 requests a second. See also [the client's part](many-engines-end-each-others-loops.md).

**Fix.** Each token has that rate to itself.

**Test.** In tests/net/test_http.py, `test_each_named_token_has_a_rate_of_its_own`.

**What failed, and wrong guesses.** Nothing else was tried.

**Cost.** The load that a leader admits grows with the tokens that are issued.
