# An object store's maintenance page was taken for somebody's file at every path

A model tester found it on real processes. The campaign was `held`, and `wait` exited with 3.

**Cause.** The page has status 200, and a store was probed only once. **Fix.** An order's refusals count only if the store passes its probe again afterwards. **Cost.** Four small requests for each order that has a refusal.

**Test.** `tests/storage/export/test_export_races.py`, `test_a_maintenance_page_is_an_outage_and_no_file_in_the_way`, which fails on e457525. The tester's script now holds, with its trigger and without.
