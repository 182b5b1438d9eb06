# A paused campaign stops a healthy one that shares its inputs

**Open.** It was in the project's own records, and a model tester showed it on real processes: the healthy campaign stops at a tenth of its tasks, and `why` names the paused one.

**Cause.** Each file that is read for the healthy campaign must stay for the paused one, and the buffer has a cap. So no fix keeps both promises and those claims; [stalls-and-joins](../stalls-and-joins.md) has the argument.
Only a default could change: `pause` could claim just what is staged, or `may_step_aside` be on. Either gives up claims that nobody withdrew, and neither has been tried.

**Why no fix is possible.** Let both campaigns read the same N bytes, and let one commit nothing. A task runs only from staged files, so the healthy one can have finished only tasks whose files were staged. Each of those files is read by an uncommitted task of the other, so by the first promise none has been deleted. By the third they take at most the cap. So it finishes at most a cap's worth of the N bytes, under any scheduler.

**Ways round that were weighed.**

- *Claim only what is staged when the campaign stalls.* The promise is about a file that is staged and a task that reads it, whenever the file came. Deleting such a file is the remount that it forbids. `suspend` and `may_step_aside` do this with the owner's consent, and [`--yield-after`](../yielding.md) by an operator's decision.
- *Stream the file to the worker, past the buffer.* That only renames the copy. It would be outside the cap, and each retry would need a mount.
- *Read on until the buffer is full.* That gains at most one buffer, once, and takes the room of campaigns that share nothing.

Tasks that share no input with the stalled campaign do go on: `tests/core/recall/test_admission.py`, `a_stalled_campaign_delays_only_the_tasks_that_share_its_files`.
