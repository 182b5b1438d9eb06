# A front's 404 passed for the site's word

Found by a model tester, on real processes.

**How it showed.** 40 pins leaked, and twice `staged_bytes` was held.

**Cause.** Any 404 meant that the site had forgotten the request.

**Fix.** A 404 with no problem document counts only if the site's discovery answers at that moment, and names the same address.

**Test.** `test_a_fronts_404_is_no_word_of_the_site` in tests/tape/gateway/test_holds.py.

**Cost, and what else was considered.** Believing only a problem document was dropped: at a site whose own 404 is bare, no ping would ever work. A front that passes discovery and fails the rest is still believed.
