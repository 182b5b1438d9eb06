# A redo removed a file by which an output that committed meanwhile had just been delivered

A model tester found it on real processes. During an outage, task 0's delivery was told that a common file might go. Task 1 then committed with that file, was delivered by the old copy and dropped, and task 0's delivery removed it.

**Cause.** What is shared was decided at the lookup, and acted on any time later.

**Fix.** From such a lookup until its last order is answered, the route has the *turn*, and no route whose files may meet those takes in anything new. So all that can be delivered meanwhile had committed before
the lookup. Those that waited go first afterwards. A finer design, which held back only outputs with a doomed checksum, was dropped: it needs paths rendered on the leader, and a second rule for lookups under way.

**Cost.** Where paths may be shared, a replacing redo delivers in batches, and campaigns that deliver among its files wait for each batch ([but not for an outage](one-bad-file-stops-redo-and-neighbour.md)). `why` names it.

**Test.** `tests/storage/export/test_folder.py`, `test_no_output_is_delivered_by_a_file_that_is_being_removed`, which fails on e457525. The tester's script now holds, with its trigger and without.
