# Two campaigns that reached one object through nested prefixes overwrote each other

A model tester found it on real processes. Both were delivered and dropped, and one's bytes were nowhere.

**Cause.** A reservation lies under the URL's prefix, so neither saw the other's, and the upload in parts replaced what it found. **Fix.** The conditional completion of [the step's old upload](step-redo-overwritten-by-old-upload.md). Moving
reservations beside their objects was considered: it would put them where users list results, and campaigns with the default path take none. It cost nothing more.

**Test.** `tests/storage/export/test_export_races.py`, `test_an_upload_under_a_nested_prefix_does_not_overwrite`, which fails on e457525. The tester's script now holds, with its trigger and without.
