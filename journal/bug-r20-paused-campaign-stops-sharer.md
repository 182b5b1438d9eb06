# A paused campaign stops a healthy one that shares its inputs

**Open.** It was in the project's own records, and a model tester showed it on real processes: the healthy campaign stops at a tenth of its tasks, and `why` names the paused one.

**Cause.** Each file that is read for the healthy campaign must stay for the paused one, and the buffer has a cap. So no fix keeps both promises and those claims; [stalls-and-joins](stalls-and-joins.md) has the argument.
Only a default could change: `pause` could claim just what is staged, or `may_step_aside` be on. Either gives up claims that nobody withdrew, and neither has been tried.
