# A killed ingest answered for another folder

Found by a model tester, on real processes.

**How it showed.** `library ingest day2` said "Wrote 400 files", and none was on tape.

**Cause.** An ingest that had been finished after a kill was taken for this one by its dataset, count and bytes.

**Fix.** It must have the same names, lengths and checksums. Otherwise the folder is ingested, or refused if its names are on tape.

**Test.** `test_a_killed_ingest_does_not_answer_for_other_files` in tests/tape/test_accession.py.

**Cost, and what else was considered.** The repeat reads the folder once. Names alone would not do for a spool that is filled anew.
