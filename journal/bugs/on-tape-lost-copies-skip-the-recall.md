# A damaged offline file was listed as delivered if the nodes had lost their copies

Found by a model tester, on real processes.

**How it showed.** `wait` exited with 0, and the manifest gave the good SHA-256.

**Cause.** Only a delivery recalled a file that could not be checked. The search for an output with no copy did not.

**Fix.** Both do. The search also recalls a file whose Adler-32 the site shows, since without a copy there is none to compare.

**Test.** `tests/storage/export/test_archive.py`, `test_an_offline_file_is_checked_though_no_node_has_it`.

**Cost, and what else was considered.** A recall for each such file.
