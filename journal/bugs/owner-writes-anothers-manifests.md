# An owner could deliver files as another campaign's manifests

A model tester found it on real processes. The other's cursor then called all its outputs collected.

**Cause.** Only `path` was kept out of that folder, and not `url`.

**Fix.** `paths.is_reserved` is asked of each URL, each path, and where a path really leads in a folder. It covers the folders' marks too.

**Test.** `tests/storage/export/test_folder_doubts.py`.

**Cost.** None. At an object store or a grid server, a campaign that was accepted before goes on until it is amended.
