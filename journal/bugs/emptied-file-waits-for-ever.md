# A file that the site's crash left empty waited for tape for ever

Found by a model tester, on real processes.

**How it showed.** It was neither written again nor refused.

**Cause.** Its locality, `NONE`, passed for a wait, and its size was not looked at.

**Fix.** A checked draft is moved over it. Nothing is deleted first.

**Test.** `test_a_file_that_the_site_has_emptied_is_written_again` in tests/storage/export/test_archive.py.

**Cost, and what else was considered.** At a server that needs no locks, a node that is paused just before this move may replace a good file with an equal one, which the site must archive again.
