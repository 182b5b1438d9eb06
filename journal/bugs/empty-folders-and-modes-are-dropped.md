# An output's empty folders and modes are dropped

**Open.** **Found** by a model tester. A Git repository lost `objects` and `refs`, and a program its execute bit.

**Cause.** An output is a list of names, sizes and bytes, in the catalog, in manifests and at destinations, of which S3 has no modes.

**Not tried.** Keeping them changes all those formats. Refusing them would fail sound tasks that leave an empty `logs/`. The manual now says what is kept.

**Test.** `test_an_output_keeps_its_empty_folders`, which is expected to fail.
