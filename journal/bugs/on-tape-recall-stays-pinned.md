# A file that `on_tape` recalled stayed pinned for a day

Found by a model, by reading.

**Cause.** [The recall](on-tape-damage-before-eviction.md) had no release.

**Fix.** The node releases the file once it has checked it, sound or damaged.

**Test.** `test_a_recalled_file_is_released_once_it_has_been_checked`, in tests/storage/export/test_archive.py.

**Cost, and what else was considered.** One request for each such file. It is not repeated, since on EOS that could take another user's pin. The requests' ids are in one node's memory, so the pin still lasts its day if that node restarts, or another makes the check.
