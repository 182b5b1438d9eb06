# A `prepare` that XRootD began on late left pins that nothing listed

Found by a model tester, on real processes.

**How it showed.** The plug-in began 14 s late. The files were staged twice, released once, and `library pins` was empty.

**Cause.** After 10 s, a file that the server showed as not requested passed for dropped.

**Fix.** Only a file that was seen waiting, or was cancelled, can be dropped. Any other is unlisted: it is waited for during ten more polls, and then stays on record as `request_lost`.

**Test.** `test_a_file_that_the_server_has_yet_to_begin_on_is_not_dropped`, in tests/tape/test_xrootd.py.

**Cost, and what else was considered.** A file that is evicted before its first poll is staged again ten polls later, and leaves a needless row. A gateway that restarts does not know which files it had seen.
