# A scan added a growing file both under its name and through a link

Found by a model tester, on a real XRootD with `latest -> run43`.

**Cause.** Only files with the same size and time were asked for their inodes, and two listings of a growing file agree in neither. Its two answers to `stat` would have differed too, which passed for two servers with one inode number.

**Fix.** Every file that has changed since ten minutes before the scan is asked about too. Names with one number and other facts are asked again: if any has changed, they are one file.

**Tests.** `test_a_file_that_grows_during_a_scan_is_taken_once`, and `test_unlike_files_of_two_servers_with_one_inode_number_are_both_taken`, in tests/tape/test_xrootd.py.

**Cost.** Such fresh files need `server` to answer. If it does not, they are left to a later scan, and `scan` exits with 1.

**Open:** a file that arrives, or first changes, between the listings of its two names. The scan then sees only one fresh name, and that may be the link's.
`test_a_file_that_arrives_during_a_scan_is_not_taken_through_a_link` is expected to fail.
Two cures were weighed, and neither was built. To skip fresh files in any folder that has a link would skip true files beside a link `current`. To compare all folders' inodes would miss links to files.
