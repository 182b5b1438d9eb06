# A folder of CTA listings was taken in without those in `HX0002.gz`, or behind a link

A model tester found it on real processes. It exited with 0.

**Cause.** Only names with `.json` were looked for, and links were not followed. **Fix.** Any archive, and any link to a folder, is refused too. A compressed table such as `paths.csv.gz` may still lie there, which
refusing every compressed file would have broken. It cost nothing.

**Test.** `tests/inputs/test_tables.py`, `test_a_cta_folder_with_listings_that_would_be_left_out_is_refused`, which fails on e457525. The tester's script now holds, with its trigger and without.
