# Another spelling of a destination left superseded files in place

A model tester found it on real processes. `file:///out` was amended to `/out` with `--replace-superseded`, and all the bad files stayed.

**Cause.** URLs were compared as text. **Fix.** They are compared in one normal form (`protocol/location.py`). The core may not import `urllib`, so that has two lines of its own for escapes. It cost nothing.

**Test.** `tests/storage/export/test_folder.py`, `test_another_spelling_of_a_destination_is_the_same_place`, which fails on e457525. The tester's script now holds, with its trigger and without.
