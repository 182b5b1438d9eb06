# A scan at XRootD added a file again under each link to it

Found by a model tester, on real processes.

**How it showed.** With `latest -> run1`, every file was listed twice, and `scan` exited with 0.

**Cause.** The server follows links in every call. In 5.9.2 neither `PROPFIND`, `stat`, `ls -l` nor `query xattr` tells a link from its target.

**Fix.** `stat` does give the device and inode. After the walk, files that share a size and a time are compared by that (`tape/aliases.py`), and empty ones are checked for being pipes. During it, each folder is compared with those above, which cuts loops. Of several names, those with a word such as `latest` are skipped. If several remain, all are left out and `scan` exits with 1.

**Test.** `test_a_scan_takes_no_file_under_two_names` and the two after it, in tests/tape/test_xrootd.py.

**Cost, and what else was considered.** Keeping any one name was rejected: if it is the link, its entry means another file once the link moves, and the true name is added too. The list of words is only a convention. It never decides that two names are one file, only which to keep.
Files that look alike now need the `root://` port as well as the door. A scan runs one `xrdfs` for each page with folders, and one for 256 files that look alike (48 ms on loopback). Hard links count as links. A link out of the scanned folder, or a door that is set up as `kind = "rest"`, cannot be checked.
Inode numbers with 0 or 1 in their low 28 bits are ignored, as a guard against stores that invent them. No such store was tried.
