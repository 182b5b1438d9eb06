# Outputs were delivered into the archive

Found by a model tester, on real processes, with the script `rights/owner-delivers-into-the-archive.py`.

**How it showed.** A destination under the `root` of `[tape]` got outputs, manifests and a mark. The next scan listed them as files on tape.

**Cause.** The folders that no output may enter had only simulated libraries among them.

**Fix.** `submit` and `amend` refuse a destination that names the archive outright. A storage node refuses each file whose resolved path is in it.

**Test.** `tests/storage/export/test_barred.py`, and `tests/coordinator/test_access.py`, `test_a_destination_in_the_archive_is_refused`.

**What failed, and wrong guesses.** The archive cannot simply join `Site.own_paths`, since those must not be read either. A `root` of `/` is left out: it would bar every folder, and says nothing of where the archive is. The root is resolved in an order's thread, since a mount that hangs must not keep a node from starting.

**Cost.** A site whose results lie under its `root` must move them with `amend --destination`. Until then they wait, with an alarm.
