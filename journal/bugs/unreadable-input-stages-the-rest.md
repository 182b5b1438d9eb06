# A task with an unreadable input had all its other inputs staged

Found by a model, in [a review of loosened tests](../review-of-loosened-tests.md). 0.3.0 did better.

**How it showed.** All 19 other inputs were read before the file's second try, and stayed on disk while the task was held.

**Cause.** Since 36c73787 each try takes a mount of its own, and the visit that failed reads on.

**Fix.** The inputs on that cartridge which only the file's tasks need are put off while it is being tried. If it comes, they follow in the same mount.

**Test.** The old check is back in `test_a_file_that_cannot_be_read_holds_only_its_tasks_and_they_stage_no_more`. The test before it counts the mounts.

**Cost, and what else was considered.** After one bad read, that task's inputs come a mount later. Only a cartridge's first failing file counts: by reading, a large task on a worn cartridge would otherwise need three mounts for every few files.
What is on order already, or lies on other cartridges, is still read, since one failure does not show that a file is unreadable.
