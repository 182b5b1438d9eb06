# A corrupt file is never held if the gateway's own downloads always get a 5xx

**Open.** A model tester found it on real processes, as a regression of [an earlier fix](old-failure-spends-the-patience.md). The site served the nodes and gave 503 to each download by the gateway, as a proxy might that cannot reach the pools.
One corrupt file was not held after 600 polls, twice, and the alarm said that the site fails every file. With 403 it was held after 293, and before that fix it was held with 503 too. Nothing is lost.

**Cause.** `SiteClient.denies` takes a 429 or 5xx for no denial. So each failed test is sure, and counts against the site with no limit.

**Weighed.** To count those answers as denials again undoes that part of the fix, and the old bug was worse. Any site can be busy or broken for over 240 polls while it spoils downloads. Sound tasks were then held, and stayed so until a `retry`, after the site was mended.
The new bug needs a site that is set up wrongly for good, and a corrupt file too. It delays only a task that could not have run, and an alarm stands.
A longer limit for a 5xx only moves the old bug. A test by a node would tell the two apart, and needs a new kind of order. None was built: each of the last four fixes here caused a new bug, and there was no time to have another tested.

**Test.** `test_a_corrupt_file_is_blamed_whatever_keeps_the_gateway_out` in `tests/tape/test_never_blamed.py` is expected to fail with 503.
`test_but_never_while_the_site_is_merely_failing` asks for the opposite where the 503s begin with the wrong bytes. Today the gateway sees the same in both.

**Since fixed.** A file is [never convicted](../failing-files.md) now.
