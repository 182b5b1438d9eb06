# Large outputs whose rows were gone were never used, counted or removed

Found by a model tester, on real processes.

**How it showed.** With `outputs.sqlite` removed on one node, its 16 files outlived `outputs --delete` and a restart, while it reported 0 bytes. With it removed on all nodes, 45 of 60 outputs were `lost`, with their files whole and in place.

**Cause.** Everything started from the rows.

**Fix.** At each start a node gives every file without a row a *nameless* row, also those in `outputs.damaged*/`. It answers no listing before that, so nothing is called lost too soon.
The leader looks the attempts up in the catalog. For a winner it sends the key, and the SHA-256 from the ledger. The file is then a spare like any other, and counts once it has been read through.
The others are collected, unless a restore may have forgotten their commits.

**Not chosen.** To set the folder aside would only have made the leak visible. To let the node compute the sum needs no leader, but a rotten file would then pass for good, and be copied.

**A trap.** The collector unlinks a file, and deletes its row later. A worker may store a nameless attempt anew in between, and that copy would go after its receipt. So nameless outputs go in one turn of the writer.

**Tests.** The last four of `tests/storage/test_salvage.py`.

**Cost.** A node lists `large/` at each start, while it serves. There is a new message, `NameOutputs`, and rows may have the campaign -1.
