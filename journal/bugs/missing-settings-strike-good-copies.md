# A missing cluster.toml had sound copies struck out

Found by a model tester, on real processes.

**How it showed.** With a route to a grid server, they were repaired over and over, with no alarm.

**Cause.** Reading the settings raises `NotFound`, which the exporter took for the lack of the output.

**Fix.** No call at a place can raise `NotFound` any more: `_Work.at` makes it an outage, and a search answers None.

**Test.** `test_missing_settings_are_an_outage_and_no_lack_of_a_copy` in tests/storage/export/test_archive.py.
