# A sound file is blamed if `staged_bytes` has no room for a file to test the site with

**Found** by a model tester. The site refused the downloads of one machine, which ran the gateway and a storage node. One sound task of 1,500 was held,
and 13 before [the fix for a refused node](bug-site-refuses-one-node.md).

**Cause.** With no room there is no test, and then only the count of failures decides. A test shows that; that it was the cause in the tester's run is likely, not proven.

**Open.** No fix was tried, for lack of time. Visits would have to leave room for the test while a file is under suspicion.
`test_no_refused_download_is_blamed_while_a_request_waits` is expected to fail with room for one file.
