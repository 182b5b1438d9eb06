# A refused file on tape counted as delivered once the nodes lost their copies

Found by a model tester, on real processes.

**How it showed.** The alarm cleared, a manifest listed it, and `wait` exited 0.

**Cause.** The search for an output with no copy had a check of its own, of sizes only. Nothing remembered the refusal.

**Fix.** Delivery and search share `TapeFolder._is_damaged`, which reads back what is on disk and heeds the [mark of damage](on-tape-drops-for-damaged-file.md).

**Test.** The same two tests, in tests/storage/export/test_archive.py.

**Cost, and what else was considered.** One read of each such file. The catalog has no Adler-32 of an output, so an unmarked offline file is taken on its size and the site's word.
