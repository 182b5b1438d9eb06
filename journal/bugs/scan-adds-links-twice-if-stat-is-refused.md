# A scan added files under two names if XRootD refused to describe them

Found by a model tester, on a real manager that had dropped its data server, and so said "no such file".

**How it showed.** `scan` exited with 0, and added `latest/*` beside `run42/*`.

**Cause.** [Links are found by inode numbers](scan-takes-snapshots-and-links-twice.md), and a name that got none passed for sound. Only a server that did not answer at all raised a doubt.

**Fix.** A name that the server does not describe is left out as a possible link, and `scan` exits with 1.

**Test.** `test_files_that_the_server_refuses_to_describe_are_left_out_too`, in tests/tape/test_xrootd.py.

**Cost.** A site that always refuses `stat` needs a table for files that share a size and a time.
