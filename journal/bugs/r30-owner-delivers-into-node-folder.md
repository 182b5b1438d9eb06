# A destination could be a storage node's own buffer

A model tester found it on real processes. It was a known issue. 600 kB were written into a buffer whose cap was 300 kB.

**Cause.** Nothing looked at the place.

**Fix.** A node neither writes nor removes a file within its data folder or the cluster's own files, whoever asks. It
resolves links for each path, so a parent folder with a template, or a link, is no way in. The delivery fails with an
alarm that says why, and the outputs stay.

**Test.** `tests/cli/test_people_secrets.py`, `test_no_output_is_delivered_into_the_clusters_own_folders`. It fails on e457525.
The tester's script now holds, with its trigger and without.

**Cost.** A few more system calls for each delivered file. A destination inside a node's data folder must be moved.

**On the way.** The leader cannot refuse it at `submit`, since it does not know the nodes' folders. A node does not know
another's data folder either, unless that is in the cluster's folder.
