# A database that lacked its last page, or a bit of its header, gave up no output at all

Found by a model tester, on real processes.

**How it showed.** The other holder's disk was lost. 100 of 100 outputs were `lost`, though one page was damaged and all their files were whole.

**Cause.** The salvage only asked SQLite, which refuses every query of such a file.

**Fix.** Large outputs now [need no row](removed-database-leaks-every-large-output.md). For small ones, `storage/leaves.py` reads the attempts that SQLite has not given from the leaf pages of the file and its log. Each row carries its SHA-256, so a wrong reading yields nothing.
A row whose id damage had raised also made the salvage pass over all rows below that id, and record no gap. It now checks that such a row is found under its id.

**Not chosen.** `PRAGMA writable_schema` has SQLite accept a short file, but not a damaged header or root. SQLite's own `.recover` is in its shell, and not in Python.

**Tests.** `tests/storage/test_leaves.py`.

**Cost.** A salvage that leaves gaps reads the damaged file once more, before the node serves. Its folder gets `unread-pages.json`.
