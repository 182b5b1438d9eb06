# `outputs REDO --link` removed the links of outputs that the redo had not touched

A model tester found it on real processes. Five of six went, with exit 0.

**Cause.** It went by the redo's books, and by the whole family's manifests.

**Fix.** The root's books say which other links stay.

**What was weighed, and wrong guesses.** Always to link the root would have changed what a tree of one redo holds.

**Test.** `tests/storage/export/test_folder.py`, `test_linking_a_redo_leaves_the_links_of_its_roots_other_outputs`.

**Cost.** One more download.
