# One owner's sent files filled every coordinator's disk, for good

Found by a model tester, on real processes, with the script `rights/sent-files-fill-every-coordinator.py`.

**How it showed.** 322 refused submissions, each with another file of 0.9 MB, filled three disks of 400 MB. No coordinator could start again.

**Cause.** A sent file became a blob at once, with no bound on their sum. Only a checkpoint removes a blob, and a full cluster makes none. A refused submission's task list stayed likewise.

**Fix.** A sent file waits in a bounded lobby, and becomes a blob only as a record names it: see [the-lobby.md](../the-lobby.md). A task list is not published if its name is taken or its settings are wrong. Lists that the log has not named must leave as much room free as they take.

**Test.** `tests/consensus/test_lobby.py` and `tests/coordinator/test_sent.py`.

**What failed, and wrong guesses.** The options that lost are in that entry. A list that is refused later, because the campaign can never fit, still stays until a checkpoint after its day.

**Cost.** A sent file that is named is stored twice for up to a day, and is copied during that append. A file that is sent again goes to every coordinator again. A disk that 0.4.0 has filled needs room by hand, since only a running log tells which blobs are named.
