# A sound file was blamed if `staged_bytes` had no room for a file to test the site with

**Found** by a model tester. The site refused the downloads of one machine, which ran the gateway and a storage node. One sound task of 1,500 was held,
and 13 before [the fix for a refused node](site-refuses-one-node.md).

**Cause.** With no room there was no test, and then only the count of failures decided.

**Fix.** The test waits for room, which the visits leave free meanwhile. If none comes in the time that a test's stage may take, the test counts against the site, for 240 polls, like one whose stage is forbidden.

**Test.** `test_no_refused_download_is_blamed_while_a_request_waits`, with room for one file, failed without the fix. In one run each, the tester's script held one task without the fix and none with it.
Neither run finished within the script's 90 s.

**Cost.** At a busy site a bad file now costs the test's recall, which a full `staged_bytes` used to spare. If one stuck request keeps the room, the alarm says that the site fails every file.
