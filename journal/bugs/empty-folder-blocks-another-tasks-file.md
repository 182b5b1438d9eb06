# One task's empty folder stopped the delivery of another's file

Found by a model. It came with [the delivery of empty folders](empty-folders-and-modes-are-dropped.md), so 0.4.0 did not have it.

**How it showed.** Under the path `{file}`, one task left an empty `log/`, and another wrote a file `log`. That output was refused, and the campaign was held.

**Cause.** The empty folder was made at a path that other tasks could get.

**Fix.** If the path has none of `{task}`, `{attempt}` and `{output_id}`, empty folders are only in the manifests.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_an_empty_folder_is_not_in_the_way_of_another_tasks_file`.

**Cost, and what else was considered.** A tree under such a path arrives without its empty folders, as in 0.4.0. A file could have removed the empty folder in its way, but that may be its owner's, or a mount point.
