# A bucket over its quota refused a sound delete

Found by a model tester, on real processes. It came with the [look before a removal](../seen-before-removal.md).

**How it showed.** All 6 files could be read, but the nodes had restarted, and `outputs --delete` was refused.

**Cause.** A node opens an object store or a grid server by writing a test file, and did so for a look too.

**Fix.** A look goes on if that fails. To call a file missing still takes a test file, since a store in trouble can look empty.

**Test.** `tests/storage/export/test_bucket_doubts.py`, `test_a_store_that_takes_no_write_shows_its_files_but_misses_none`; `test_grid.py`, `test_a_site_that_takes_no_write_still_shows_its_files`.
