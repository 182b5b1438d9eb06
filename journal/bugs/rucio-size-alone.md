# A Rucio name matched another scope's file because their sizes agreed

A model tester found it on real processes. The task committed the other file's bytes.

**Cause.** The size counted as a proof by itself, though all frames of a detector have one size. **Fix.** Only the checksum does, as the manual said. **Cost.** An inventory with no checksums, and no scope in its paths or datasets, needs a `path`.

**Test.** `tests/inputs/test_tables.py`, `test_a_size_alone_does_not_show_a_rucio_files_scope`, which fails on e457525. The tester's script now holds, with its trigger and without.
