# One error in answer to a release, behind a redirector, leaves the file pinned

**Open,** and new in this round. Found by a model tester, on a real XRootD manager and server.

**Cause.** After the error `xrdfs` goes back to the manager. [The limit on redirects](xrootd-lost-release-is-repeated.md) stops it there, and that passes for a lost reply, so the release is never sent again.

No fix was tried. The limit was kept, since a release that is sent twice can take another's pin.

**Test.** The script of this name in `tests/open_bugs/tape` is expected to fail.
