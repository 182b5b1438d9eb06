# A destination whose top folder could not be written took no outputs

A model tester suspected it from the code. It showed on real processes that had to obey modes: only the campaign's own subfolder could be written, and every delivery failed on `.carousel-folder`. That had worked before folders had marks.

**Fix.** Such a folder goes without a mark, and counts as there while it is not empty. An empty one is still an outage, since that is how a bare mount point looks.

**Cost.** For such a folder, another that is not empty can pass for it.

**Test.** `test_a_folder_that_takes_no_mark_is_used_unless_it_is_bare`, in `tests/storage/export/test_bucket_doubts.py`, fails without the fix. The scene on real processes holds.
