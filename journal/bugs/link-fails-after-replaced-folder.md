# `outputs --link` called its own links in the way, after a folder was replaced

Found by a model tester, on real processes.

**How it showed.** A redo had made the outputs again, and the tree kept its dead links.

**Cause.** A dead link was the tree's own only if its folder had no manifests at all.

**Fix.** It also is if the folder's mark says that it has replaced another.

**Test.** tests/storage/export/test_folder.py, `test_links_into_a_replaced_folder_are_brought_up_to_date`.
