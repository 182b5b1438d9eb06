# Once a folder had been replaced, `--link` removed its user's own dead links into it

Found by a model tester, on real processes. No release had it.

**How it showed.** A link to a calibration file that was away for a while went from the tree.

**Cause.** No manifest lists the files of a dead folder, so every dead link into it passed for the tree's own.

**Fix.** Such a link must also lie where one of the tree's templates would put a file with its target's name.

**Test.** tests/storage/export/test_folder.py, `test_only_the_trees_own_dead_links_go_after_a_replacement`.

**Cost.** A dead link of the tree's own may stay, if the destination's path did not end with `{file}`. A user's dead link that looks just like the tree's still goes: only a list of all links made could tell them apart.
