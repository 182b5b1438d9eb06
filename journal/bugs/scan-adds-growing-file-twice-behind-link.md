# A scan added a growing file both under its name and through a link

Found by a model tester, on a real XRootD with `latest -> run43`.

**Cause.** Only files with the same size and time were asked for their inodes, and two listings of a growing file agree in neither. Its two answers to `stat` would have differed too, which passed for two servers with one inode number.

**First fix, since replaced.** Every file that has changed since ten minutes before the scan is asked about too. Names with one number and other facts are asked again: if any has changed, they are one file.

**Tests.** `test_a_file_that_grows_after_the_listings_is_taken_once`, and `test_unlike_files_of_two_servers_with_one_inode_number_are_both_taken`, in tests/tape/test_xrootd.py.

**Cost.** Such fresh files need `server` to answer. If it does not, they are left to a later scan, and `scan` exits with 1.

**What that missed:** a file that arrives, or first changes, between the listings of its two names. The scan then sees only one fresh name, and that may be the link's.
Two cures were weighed, and neither was built. To skip fresh files in any folder that has a link would skip true files beside a link `current`. To compare all folders' inodes would miss links to files.

## The fix: list again

The ten minutes were a guess at which files may still be written. They missed a file that keeps an old time, as after `rsync`, and they needed the server's clock to agree with ours.
`client/relisting.py` now adds only the names that every listing shows unchanged. It compares the inodes of names that share a size and a time in any listing.

| listings | what still gets through a link |
| --- | --- |
| one, with the ten minutes | a file that arrives or changes between the listings of its two names |
| two, which was the plan | a file that changes twice. Eight folders are listed at once, so the order can be: true name, *change*, link, link, *change*, true name. The link is steady, and agrees with neither sight of the true name |
| **two, and a third if they differ** | nothing: the whole second listing lies within the time in which a steady name's file did not change |

To list one folder at a time, in a fixed order, would also do with two. That gives up the eight at once, which a far site needs.

**Tests.** `test_a_file_that_is_written_during_a_scan_is_not_taken_through_a_link`, in tests/tape/test_xrootd.py, writes at each moment on a real server. tests/client/test_relisting.py tries every order of two names' listings and of two changes.

**Cost.** A scan of XRootD lists twice, or three times at a site that is being written, and keeps each listing under `TMPDIR`. A file that is being written waits for a later scan; before, it was added with a size that was soon wrong.
In return, a fresh file that looks like no other no longer needs `server` to answer.
