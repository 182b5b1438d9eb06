# A redo replaced a file by which another campaign's output had been delivered and dropped

A model tester found it on real processes. Two campaigns wrote the same file to one folder, so one copy delivered both. A redo of the first, with `--replace-superseded`, replaced it.

**Cause.** The lookup sought sharers only in the redo's own family, and by file name, not by path.

**Fix.** The core names every campaign, and every destination that it has ever had, whose files may meet the old ones: the fixed beginnings of their whole paths overlap (`core/outputs/replacing.py`). The
lookup then spares each file whose whole path and SHA-256 a standing output has (`coordinator/sharers.py`). Campaigns that share a bucket under the default path do not overlap, and pay nothing.

Refusing the second campaign, as suggested, would have broken a use that the manual allows. Rendering every candidate's path in Python was too slow on paper, since an empty marker file gives
millions of outputs one checksum. So paths are joined in columns, compared with all that tidying could change taken out, and only the survivors are rendered.

**Left.** [Two paths that are one folder through a link](redo-removes-file-behind-a-link.md).

**Cost.** A scan of the sharers' part of the ledger for each batch of such a redo.

**Test.** `tests/storage/export/test_folder.py`, `test_a_redo_spares_a_file_that_another_campaign_has_too`, which fails on e457525. The tester's script now holds, with its trigger and without.
