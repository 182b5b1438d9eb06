# A passing error of `archiveinfo` made outputs lost that the site had

Found by a model tester, on real processes.

**How it showed.** They had no copy on the nodes, and the site's name space timed out for one round. `wait` exited 7, and the site was not asked again.

**Cause.** Any error passed for the lack of a file.

**Fix.** A file is gone if it is `LOST`, if its folder is, or if the error says that there is no such file and the server shows none. Otherwise it is awaited.

**Test.** `test_an_error_that_may_pass_is_not_the_lack_of_a_file` in tests/storage/export/test_archive.py.

**Cost, and what else was considered.** The API has no codes, so this reads the site's words. With unknown words a lost output waits, and has an alarm after two days. The server's 404 alone would not do, since it hides offline files.
