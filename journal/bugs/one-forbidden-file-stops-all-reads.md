# One file that a tape site would not stage stopped all reads

**Found** by reading, beside [a like bug](failing-delete-stops-all-reads.md). If the site answered 403 to every stage that named one file, the request was halved down
to that file, and then repeated for ever. All drives were shown as down, and the files behind it were never asked for.

**Cause.** A 403 for a single file was always taken for trouble with the credentials.

**Fix.** It is, for twelve tries, or about 30 polls. Then the stage counts as refused, and at once from then on, until that file has been accepted. So the file goes the way of any refused
stage: no task is held, an alarm stays, and it is ordered again with growing pauses. Requests get their full size back.

**Test.** `test_one_file_that_may_not_be_staged_stops_no_other`. On real processes, 59 of 60 tasks and a second campaign ended, and the last task did once the site was mended.

**Cost.** Each such file still holds up its cartridge for those 30 polls, once for each start of the gateway, and the drives may show as down meanwhile. If it is the only file wanted,
or the token may stage nothing, the alarm comes to say that the site fails every file, with the 403.
