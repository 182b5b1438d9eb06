# The manual ran `scan` with a bundle that lacks its token

Found by a model tester, on real processes.

**How it showed.** With the tape service's bundle, `scan` exited with 2, and with the viewer's token added, with 5.

**Cause.** Adding files is an operator's right, and docs/inventory.md did not say so.

**Fix.** The manual names the bundle, `tape operator`. Letting the tape service's token change the inventory would widen it for no gain.

**Test.** The tester's control uses that bundle, and holds. Its trigger uses the old advice, and still fails.
