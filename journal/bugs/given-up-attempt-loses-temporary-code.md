# An attempt was ended before it could exit with its temporary code

Found by a model tester, on real processes.

A script saw a stage fail, paused for 15 s, and was to exit with 75. [The fix for doomed attempts](doomed-attempt-hangs.md) ended it first, so it was held. That entry has the fix. After a crash or a failed job, a campaign that has temporary codes now waits for the code until its time limit, or else for an hour. That is also how long its hung attempts then keep their slots.
