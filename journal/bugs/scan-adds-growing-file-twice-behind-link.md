# A scan added a growing file both under its name and through a link

Found by a model tester, on a real XRootD with `latest -> run43`.

**Cause.** Only files with the same size and time were asked for their inodes, and two listings of a growing file agree in neither. Its two answers to `stat` would have differed too, which passed for two servers with one inode number.

**First fix, since replaced.** Every file that has changed since ten minutes before the scan is asked about too. Names with one number and other facts are asked again: if any has changed, they are one file.

**Tests.** `test_a_file_whose_mode_changes_between_its_names_is_taken_once`, and `test_unlike_files_of_two_servers_with_one_inode_number_are_both_taken`, in tests/tape/test_xrootd.py.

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

## What a model tester found in that fix

All four were shown with `carousel inventory scan` at real servers.

| fault | cause | fix |
| --- | --- | --- |
| `latest/chunk0` was added beside `run1/chunk0`, with exit 0 | `latest` moved to the next run after the last listing. The next run has the same names, so the two inodes differed | Inodes are asked for between listings, never after the last. A link that has moved by then is not steady |
| 10 of 12 scans of a site that was being written exited with 1 | `server` no longer knew names that had been renamed, or that lay behind the moved link | Only a steady name counts as a doubt |
| At a manager whose two data servers hold different files, a scan added 0 of 20 files, with exit 0. 0.5.0 added 10 | The manager sends each listing to the next server, so no name is steady | A name that the last listing lacks, and that `server` describes, gets its own reason and exit 1 |
| An outage of 6 s as the second listing began ended the whole scan | Each listing began with the short patience that is meant for a wrong address | Only the first listing does |

For the first fault, a comparison of each `stat` with the listing was rejected. It needs both doors to give one time for a file, and a site where they do not would never get its files added.
The new order costs no further listing. If the first two listings differ, only the groups of names that differ are asked about again.

A manager that picked the same data server for each listing still hid the other servers' files. A scan [now lists every data server](scan-at-manager-lists-one-data-server.md).
