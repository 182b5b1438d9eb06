# A refused file is never held if the gateway may not download

**Open.** A model tester found it on real processes. The site served only the nodes, and gave 403 for one file. Its task was not held after 600 polls, twice, and the alarm said that the site fails every file.
With a gateway that may download, it was held after 79. The bug is older than the last fix here. Nothing is lost.

**Cause.** `_never_came` and `_retest` never mark their test as denied. The gateway's download of a sound file fails, so each test is a sure failure of the site, and the file keeps its pin and is tried for ever.

**Weighed.** The test could be marked as denied, as it is for wrong bytes. But there the node's download begins, which shows that the site treats the two differently. Here both get 403, just as when a token has run out.
So such an outage of over 240 polls would hold sound tasks until a `retry`, where today it ends by itself. A test by a node would tell the two apart, and needs a new kind of order. Neither was built.

**Test.** `test_a_refused_file_is_blamed_though_the_gateway_may_not_download` in `tests/tape/test_never_blamed.py` is expected to fail with 403.

**Since fixed.** A file is [never convicted](../failing-files.md) now.
