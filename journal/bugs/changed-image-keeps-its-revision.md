# An image that was rebuilt at its path mixed two releases in one revision

**Found** by a model tester, who rebuilt the image while an open campaign waited for its last file.

**Cause.** A revision knew only its image's path.

**Fix.** A result names the build in which its process started: a file's size and the hash of its header, or a folder's time of change. The catalog keeps the build of each revision's first commit.
The leader turns any other result into a failure, which advises a new revision. So the breaker stops the campaign, and a host with a stale copy is barred.

**Rejected.** To refuse an image that is newer than its revision needs no stored fact, but fails a copy that was made later for a second site, and trusts the file server's clock.

**Open.** A program on a shared disk can still change unseen, as can a file deep in an image's folder, and an image at a URL. The same rule for a command's first program would refuse sound hosts, whose `/usr/bin/python3` differ, and would miss all that a script calls. `send` is the safe way.

**Tests.** `tests/core/tasks/test_images.py`. `tests/worker/test_changed_program.py` has the open case.
