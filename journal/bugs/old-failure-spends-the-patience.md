# One corrupt file used up the patience for a later outage of the tape site

**Found** by a model tester, as a regression of [an earlier fix](refused-gateway-blames-no-file.md). The site denied downloads to the gateway, and a corrupt file was rightly held after 240 polls.
The next campaign began in a spell of wrong bytes of 60 polls, and all its 12 sound tasks were held.

**Causes.** Only a served file cleared the clock of those 240 polls, for every kind of unsure test. And any failed download by the gateway made a test unsure, even a 429 or 503.

**Fix.** The clock begins anew if the gateway has been idle, but for overdue requests, and a test fails for a file that no failed test was about. A 429 or 5xx is no denial. A failed connection still is, since a firewall looks like that.
A reset after 240 polls with no failed test was not built: the tester's cluster idled for only 50, and where a recall takes longer than 240, no file would ever be blamed.

**Tests.** `test_later_work_has_polls_of_its_own_but_only_once`, and `test_but_never_while_the_site_is_merely_failing` with 429 and 503, failed without the fix. The tester's script held 0 of 12.

**Cost.** Where tests are unsure, bad files that are ordered one after another each wait their own 240 polls. And [a lasting 5xx shields a corrupt file](busy-answer-shields-a-corrupt-file.md).

**Open** where tests are unsure: two outages still count as one, with the time between them, if no file is served meanwhile, and the same files are wanted or the gateway is never idle. Sound tasks can then be held until a `retry`.
If the same file began the polls anew, a corrupt one that is ordered again after each failure would never be held. `test_the_time_between_two_outages_is_no_outage` in `tests/tape/test_refused_node.py` is expected to fail for it.

**Since fixed.** A file is [never convicted](../failing-files.md) now.
