# A file whose polls had failed passed the cap when it came after all

A model found it by reading the fix for [lost files that filled the cap](failed-recalls-fill-the-cap.md). It needs the site's disk as the buffer.

**Cause.** After a minute of failed polls, a file's room went to other reads, whether or not the site could have gone on without that room.

**Fix.** The room is lent only if work would stop otherwise: files that have not come take over half the cap, or some read has waited a minute for room.
At a site that is at work, a few such files now keep their room, and the cap holds.

**What failed.** The first version asked whether no read at all had been let in for a minute. A model tester then starved a task that needed 57% of the cap, by getting one tiny file every 20 s. That script is `small-reads-keep-lost-files-room`. Each waiting read is now timed.

**Open.** In those two cases the cap can still be passed, until the file is released. A lost file and a late one answer each poll alike, and not every recall can be cancelled.
So the list must either keep their room, which stops a full site for as long as it waits, or lend it. Keeping it was the earlier design, under which a sound campaign made no commit.

**Cost.** Up to half the cap can lie idle for six hours, while no read waits a minute.

**Tests.** `tests/tape/test_online_files.py`: `a_late_file_does_not_pass_the_cap_while_other_work_goes_on`, whose larger case is an expected failure, and the test after it.
