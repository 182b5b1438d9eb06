# One step sampled every request of a sick crowd

Found by reading, and shown in the core alone. [One allowance for a turn](../bounded-turns.md) has the design.

**How it showed.** With 70 requests that had no workers on the 80 files of a healthy campaign, one step took 368,665 calls, and that grew with files times the square of the requests.

**Cause.** To see whether a sharer's backlog fits, the sweep sampled what each sharer shares, and each sample went through all readers of its files.

**Fix.** Samples spend the allowance, and are thinned to a bound on their readers. Once it is spent, a step takes one, and a campaign with none yet counts as sharing all that it reads. That step takes 17,570 calls.

**Test.** `tests/core/test_growth.py`, the scene `files_of_a_sick_crowd`.
