# `amend --send lib/scale.py` left the old code running

**Found** by a model tester, on real processes. With `lib` sent, the mended file landed beside that folder. The new revision and its redo made the bad outputs again.

**Cause.** A sent entry has only its last name, and the cluster does not know where it came from.

**Fix.** The client refuses a new name that lies under a folder with a sent name, or that holds a file with one, unless the amendment also sends or removes that entry. Replacing the one file inside the stored folder was rejected: it would need a merge of archives, and leave a revision that matches no folder of the user's.

**Tests.** `tests/client/test_sending.py`.
