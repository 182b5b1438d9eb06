# A file was released under a task that read it by another name

A model tester showed this on real processes.

**Cause.** The list knew paths, and the site's state belongs to the inode.

**Fix.** The last name to leave the list releases the file. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/tape/test_online_files.py::test_only_the_last_name_of_a_file_releases_it`.
