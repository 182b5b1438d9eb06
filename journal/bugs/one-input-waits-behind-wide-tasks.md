# A campaign with one input a task waited for paused ones with which it shared nothing

**Found** by a model tester, once, under load: a task with one 10 kB input waited two minutes beside two paused campaigns, with over half the buffer free.
It shared its file with a healthy campaign whose large task did not fit. Small random sites on the real core, in virtual time, showed such waits in a quarter of some 50 cases.
In a few, the waiting files were read by no other campaign at all. It was not repeated on real processes.

**Cause.** While a task with several inputs is due and has no room, no visit may take a file that such a task reads. A visit stops at the first of those on its cartridge,
and so never came to the files behind it. A narrow visit did not help, since the shared file is the campaign's own too.

**Fix.** If a drive is idle for lack of room while a stall lasts, a campaign with one input a task and nothing under way gets a visit for just the files that no task with several inputs reads.
It uses the campaign's own room, and those files leave again at once.

**Test.** `tests/core/recall/test_filters.py`: no commit without the fix, and 20 with it. In 40 random cases, eight such tasks were stuck before, and none after.
All cases ended once the campaigns were resumed.

**Cost.** Those cartridges are mounted once more: 59 mounts for 57, and 98 for 93, in the two cases that gained.

**Open.** A task whose one input a waiting task with several also reads still waits with it, as the tester's did. Letting such reads go first, within the guard, when nothing else could go on,
was built and dropped. It gained four commits in the 40 cases. But each such file stays for its other reader: in one site they took 5 of the last 8 files' room, which campaigns that share nothing would need.
`why` says only that drives wait for room. `tests/core/test_scheduler_known_issues.py` has the case.
