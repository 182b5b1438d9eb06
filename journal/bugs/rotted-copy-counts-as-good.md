# A copy of an output that has rotted counts as good until something reads it

**Now a [stated assumption](../../docs/concepts/promises.md#what-they-assume).**

Known from the design.

**How it shows.** A byte of a copy changes on the disk, and `outputs_degraded` stays 0 until the scrub, a reader or `audit` comes to it.

**Why no fix is possible.** Rot changes no size, time or inode, and raises no event. A node with a rotted copy and one with a sound copy give the
same answer to every call but a read of that very block, and the block can rot just after any read. Watching the files' times would make the test
pass, since the test writes to the file, and would find no real rot. So it was not built.

What can be done is: the scrub bounds the time, and each delivery, fetch and repair checks the bytes that it uses.

**Test.** `a_copy_that_has_just_rotted_counts_as_degraded` was expected to fail, and no sound system could pass it. Its successor in
`tests/core/outputs/test_doubts.py` checks that the first read finds the rot, and that the copy is made again.
