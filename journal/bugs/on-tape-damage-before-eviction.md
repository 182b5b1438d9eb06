# Damage between the last look and the eviction passed for a copy on tape

Found by a model.

**How it showed.** It was found by reading, and then repeated against XRootD. A file was changed, archived and evicted between two rounds, at a site that hides offline files or shows no checksums. Both good copies were dropped.

**Cause.** An offline file of which nothing could be seen counted as it was last found.

**Fix.** Such a file is recalled through the Tape REST API, and counts once it has been checked on disk. None is recalled if the site shows its checksum.

**Test.** tests/storage/export/test_archive.py, `test_a_file_that_cannot_be_checked_offline_is_recalled`.

**Cost, and what else was considered.** At such a site, one read from tape for each such file. If the site refuses to stage, a damaged and a sound file give the same answer to every call that is left, so nothing can tell them apart. With `drop`, the output is then refused, and its copies stay (`test_no_copy_is_dropped_on_that_word_alone`). Such a campaign needs the right to stage, or `--no-drop`.
Refusing it without `drop` too was tried. That stopped three tests of plain deliveries for good, with no data at stake, so there the file counts, as in 0.4.0.

**No fix exists for the rest**, so it is a limit of such a site, which [the manual](../../docs/guides/outputs.md#waiting-for-tape) states.
