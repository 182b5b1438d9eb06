# A campaign was `done` though its replaced folder had one output of six

A model tester found it on real processes. The nodes had all six, and `outputs --delete` then took them as delivered.

**Cause.** The alarm had the operator give the new folder the old mark, so the leader never learnt of the change.

**Fix.** The alarm's mark is `NEW-replaces-OLD`. A node that finds it says so, the leader learns it as it would a first mark, and records `FolderReplaced`. That is a move to an empty place, for a destination or a route. See [the design](../last-copies.md).

**Test.** `tests/storage/export/test_folder.py`, `test_a_new_disk_gets_all_that_the_nodes_still_have`.

**Cost.** One new record. At first [nothing was noticed](new-campaign-hides-replaced-folder.md) until some campaign had work at that folder. A folder that already got the old mark cannot be told from the old one.
