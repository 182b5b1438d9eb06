# Half-read tasks filled the buffer, and all work then crawled

On site 10021 of `bench/compare.py`, stakes were 75 to 87% of the buffer from day 4, and a tenth of the drives read. [A ceiling on stakes](../a-ceiling-on-stakes.md) cured that.

**Open: requests for the chain's files wait.** Each file that a request reads stays on disk until the chain has used it, and running that task early leaves its neighbours' shared inputs instead.
On 10021 the requests come faster than the chain frees their files. So some wait in any policy that keeps promise 1 and the cap; we have not worked out the least wait.
The ceiling makes them wait sooner than the cap would, at two thirds of the room. Past it they get only what the chain frees.
The site ends in 37.17 days. Its requests wait for a median of 151 h, and up to 774 h.

`tests/core/recall/test_ceiling.py` has the cure's tests, and an expected failure for the wait.

Not tried: sweeping the shortest gap between two stakes first, which would free them sooner.
