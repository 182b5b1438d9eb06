# A queued campaign is accepted with no claims, and its staged inputs are deleted

**Open.**

A model tester found it on real processes. One campaign read the rows of a square of 8 by 8 files and another its columns, in a buffer of 20. An open campaign's waiting tasks are the same case.

**Cause.** With both sets of claims, neither could finish. A file goes only when its row and its column have committed. With `r` rows and `c` columns done, `8r + 8c - 2rc` files are on disk, and a search over all orders of the 16 tasks finds none that needs under 36 places.

**Tried.**

- Giving it its claims all the same, in the simulator. Two rows committed, and the buffer then stood full for the remaining 100,000 s.
- Claims on only the files that are staged as it is accepted. That is no cure, since the next row's files are staged, and deleted, under the same promise.
- Refusing it would satisfy the script. It deletes the same files, and breaks what the manual promises: that such a campaign runs in its turn.

So no fix keeps the cap, keeps the files and lets either campaign end. `submit` says that the campaign is queued, with no claims.

**Test.** `tests/core/test_scheduler_known_issues.py`, `test_the_staged_inputs_of_a_queued_campaign_stay`, is expected to fail.
