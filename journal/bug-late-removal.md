# At an object store, a paused node's removal can take a later file

**Open.**

Found by a model that read the code, while it fixed [late uploads](bug-late-upload-overwrites.md).

**How it shows.** With `replace_superseded`, a node finds a superseded file, and is paused before its DELETE. Another node finishes the job, a later output
is delivered to the same path, and the DELETE arrives. On a store with no conditions, a late upload can likewise land on a file that another program wrote.

**What was tried.** A DELETE has no draft that a later writer could take away, so with no conditions nothing can stop it. Azure has the condition, but the library
cannot send it. Overwriting with an empty blob on condition only moves the race to that blob's removal. Microsoft's own client would do, at the price of a new
dependency, and other names for every credential.

**It is wider than was thought.** A model tester showed it on real processes with MinIO, which honours conditions on writes and ignores `If-Match` on a DELETE. A second redo had rolled the release back,
delivered to the path and dropped its copy. And since equal bytes have equal ETags, a store that honours the condition removes such a rolled-back file too. No fix for either was tried.

**Tests.** Three in `tests/storage/test_late_writes.py`, expected to fail: a mock with no conditions, a mock with conditions and equal bytes, and MinIO.
