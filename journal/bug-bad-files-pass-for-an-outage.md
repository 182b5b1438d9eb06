# Ten bad files in a row, with nothing else left to read, pass for an outage of the site

**Open.** It is fixed only where the site has evicted some file that it served. A model tester found it on real processes: twelve files of one cartridge failed, nothing was held, and `wait` never ended.

**Cause.** While the site counted as failing, the gateway probed only with wanted files, which were all bad.

**Fix.** It also stages a file that the site has served and that has left its disk, and blames the others if that comes: see [bug-r17-short-outage-holds-few-files.md](bug-r17-short-outage-holds-few-files.md).

**What is left.** The tester's site shows every sound file as on disk for ever, so the script still fails. Such a site answers exactly as one whose library is down and whose cache works. Taking a cached file as proof would pass the script, and hold every task in a real outage; so would a time limit. The wait, with its alarm, ends when the site evicts one of those files, or when another is wanted and comes. After a restart of the gateway only the latter helps.

**Test.** `tests/tape/test_blame.py`, `test_the_last_cartridge_is_blamed_while_others_can_be_read`, which fails on e457525.
