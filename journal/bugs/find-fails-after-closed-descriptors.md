# `find | head` failed once a stage had closed its inherited descriptors

Found by a model tester, on real processes.

**How it showed.** It was said to have written to a folder.

**Cause.** A [copy of a watched descriptor](copied-descriptor-before-head-commits-cut.md) counted as a write, even when that number had come to stand for something that was only read.

**Fix.** It counts only if it is open for writing.

**Test.** The sound script with `find` in `tests/worker/test_roles.py`.
