# Half-read tasks filled the buffer, and all work then crawled

On site 10021 of `bench/compare.py`, stakes were 75 to 87% of the buffer from day 4, and a tenth of the drives read. [A ceiling on stakes](../a-ceiling-on-stakes.md) eased that.

**Open: requests for the chain's files wait.** Each file that a request reads stays on disk until the chain has used it, and running that task early leaves its neighbours' shared inputs instead.
The ceiling makes them wait sooner than the cap would, at about seven tenths of the room. Past it they get only what the chain frees.
In 0.4.0 the site ends in 37.17 days. Its requests wait for a median of 151 h, and up to 774 h.

**The least wait.** We had written that some must wait in any policy that keeps promise 1 and the cap. That does not follow.
Let every request so far have been served. A linear program then chooses the productions' tasks that have run, so that least stays on disk: a task's files have all been read, a file goes only when all its tasks have run, and the drives have read without a pause.

| day | 2 | 4 | 6 | 8 | 10 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| asked for so far, in buffers | 0.88 | 1.64 | 1.96 | 2.32 | 3.39 | 4.22 |
| the least on disk | 0.47 | 0.57 | 0.48 | 0.40 | 0.31 | 0.18 |

So this bound forces no wait at all, and **we are far from it**. It is not a schedule: it knows the requests beforehand, chooses afresh for each day, and leaves no room for running tasks.
The buffer holds 332 files, and 32 slots would use 320, so every stake slows the productions there.

**Tried.** With no ceiling for requests, the stakes on 10044 rose to 85%, and requests still waited 183 h, for the guard. [Two leaks](new-plan-lifts-the-ceiling.md) were mended, which helped on 10044 and 10107, and not on 10021 by day 3.
Sweeping the shortest gaps between stakes first was only estimated: with 27 new cuts a day it would leave about as many stakes as the sweep does.

**More room past the ceiling.** Requests could pass it by a sixteenth of the buffer, but the sweep's exempt tasks often took that. It is now an eighth. Days, and the longest wait in hours:

| site | a sixteenth | an eighth | three sixteenths, over a ceiling that is lower by two |
| --- | --- | --- | --- |
| 10044 | 25.31, 234 | 23.35, 15 | 26.35, 160 |
| 10150 | 18.65, 193 | 18.81, 77 | 17.94, 39 |
| 10181 | 22.60, 231 | 22.61, 92 | 24.02, 38 |

`tests/core/recall/test_ceiling.py` has the cure's tests, and an expected failure for the wait.
