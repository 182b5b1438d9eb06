# `register` entered again what Rucio had deleted, and one lost file stopped it

A model tester found it at 81d249f5, with a script of this name. The second script is `lost-file-stops-register`.

**Cause.** A file with no available replica passed for one that had never been entered.

**Fix.** A file that Rucio knows is entered only at an RSE where it has never been. For a file with one URL that is none. For one with several, a key in its metadata names each RSE. `register` still stores nothing itself. "Listed in the dataset" was the first idea for "entered", but two RSEs share a dataset. If the reaper takes a last replica, Rucio forgets the file, and nothing stateless can tell it from a new one: that remains, and the manual asks for rules.

**Test.** `tests/client/test_registration.py`, `test_a_replica_that_rucio_has_deleted_is_not_entered_again` and `test_a_lost_file_keeps_no_other_out_and_its_dataset_open`.
