# After one coordinator became three, running nodes knew only the first

Found by a model tester, on real processes.

**How it showed.** There was no alarm. When the first died, another led, and every storage node and worker stayed away.

**Cause.** The file and the leader's news were each taken up by their own code, and both only moved coordinators that were known. Workers also kept their first list for sent files.

**Fix.** `Site.learn` serves both, and adds. A search that has begun takes new addresses too. A coordinator itself keeps its roster until it restarts.

**Test.** `tests/net/test_search_added.py`. The script holds, with its trigger and without.

**Cost.** None. As before, a coordinator that was removed is still asked until the node restarts.
