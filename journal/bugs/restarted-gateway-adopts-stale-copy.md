# A restarted gateway took over a copy from before a correction

Found by a model tester, on real processes.

**How it showed.** `down tape`, a file written anew at the same size, `inventory correct`, `up`: the task committed the old bytes, and `outdated` listed nothing.

**Cause.** Recorded requests were matched to new reads by path alone.

**Fix.** A read carries its file's floor, which each correction changes, and the record keeps it. A request with another floor is released, and the file is staged anew.

**Test.** `test_a_request_is_taken_over_only_if_its_file_is_as_it_was`, in `tests/tape/gateway/test_holds.py`, also with a record of 0.4.0.

**Cost, and what else was considered.** A column in the record. Files that had been corrected lose their place in the site's queue once, at the upgrade. Comparing sizes and checksums would have missed just this case.
