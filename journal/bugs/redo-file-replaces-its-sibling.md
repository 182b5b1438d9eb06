# Two files of one output had one path, and the second replaced the first as superseded

A model tester found it on real processes. With no `{file}` in the path, a redo's unchanged file counted as delivered by the old copy, which its new sibling then replaced.

**Cause.** Nothing checked that an output's own paths differ. **Fix.** Such an output is refused before anything is written.

**Siblings.** Old files at other paths went before the new ones were there; they now go last, unless a new file needs their name for a folder or the other way round. That case had left an empty folder in the way for
good. It cost nothing.

**Test.** `tests/storage/export/test_export_races.py`, `test_two_files_of_one_output_may_not_have_one_path`, which fails on e457525. The tester's script now holds, with its trigger and without.
