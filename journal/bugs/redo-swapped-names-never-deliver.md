# A redo in which two tasks traded their files' names was never delivered

A model tester found it while attacking the fixes; e457525 did not have it. Each new file was kept out by the other task's old one.

**Cause.** [Old files had come to go last](redo-file-replaces-its-sibling.md). **Fix.** Where two tasks may have one path, they go first again. **Cost.** There, an output that is then refused has neither version at the destination; its new one stays on the nodes.

**Test.** `tests/storage/export/test_export_races.py`, `test_two_tasks_may_trade_the_names_of_their_files`, which failed before. The test that old files go last now uses the default path. The tester's script holds, with its trigger and without.
