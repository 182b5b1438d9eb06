# A request yielded and returned for ever, until the leader crashed

**How it showed.** Fresh seeds of the trials with `--requests`. On 440120 a request with `may_step_aside` stood aside every 200 s, alone on the site, and never committed again.
On 440128 the leader met an `OverflowError` after 1,024 such rounds.

**Causes.** There were four, and each hid the next.

- A request that was `stuck` when it left was still so when it came back, since its pulse is felt only while it has tasks at work. So its first attempt was cancelled at once. The pulse now ends with the claims.
- It counted as holding others up when the only reads that it kept out were its own.
- It could return early while nobody wanted tape, and that was judged by the requests' waiting stops. An errand that is under way has taken its stop, so the request was back in the same instant.
  With the first two fixed, 440128 still yielded 500 times and read 1,103 files. Tape now counts as wanted while any healthy request has tasks without their files: 17 yields, and 134 reads.
- Its time away doubled without a limit, as an integer. It now stops at a year.

Seed 453107, with `--steps --with-raw`, then had a parent yield every 16 s to its own steps, which give up their claims with it. So "not itself" became one rule, `gains_if_it_yields`.

**Tests.** The last three of `tests/trials/test_requests.py`, `a_request_that_was_stuck_when_it_left_gets_its_whole_patience_when_it_returns`, and `a_request_that_has_yielded_stays_away_while_the_others_errand_is_under_way`.

**A test that pinned a coincidence.** The third cause was first tested only by seed 440128, which had to yield between 1 and 49 times. With [the look before a removal](../seen-before-removal.md) it fell from 14 to none.
The two logs agree up to 98.0 s. There a drop comes 0.18 s later, since it now reads the ledger first. That draws from the trial's one random stream, so every later delay and fault differs, and no campaign yields. Every promise holds in both runs.
The rule now has a test with no random delays, in which the request must yield exactly once, and return only when the other has all its files. With the old rule it is back in the same instant, and the test fails. The seed keeps its upper limit.
