# A single coordinator served an old copy that was made just after `init` or `restore`

Found by a model, by reading [an earlier fix](single-serves-a-rolled-back-machine.md).

**How it showed.** c1 and s1 were copied before c1's first start, and s3 was away while entries were acknowledged. Both copies came back while s2 was late. c1 served a log without those entries.

**Cause.** Three starts were exempt from the wait for a silent witness: the first, the first after a restore, and, by oversight, the first with new witnesses, where only the former ones were counted.
A folder that has yet to start cannot be told from a copy of one that has.

**Fix.** `rules.lone_obstacle` applies to every start, and to both sets of witnesses. The single coordinator's own wait of 10 s after a restore is gone, and so is the writing of `unheard-*` notes,
since no start leaves such a doubt. Notes that 0.4.0 wrote are still read.

**A wrong guess.** The exemption was kept because a restore is the way past a wait. But `gone_witnesses` and an empty disk lead past this one, after a restore too.

**Tests.** `test_a_copy_of_a_folder_that_has_yet_to_start_waits_for_it_too` in `tests/consensus/test_lone_marks.py` failed in all three cases. The tests of a late witness now plant the note of 0.4.0.

**Cost.** A single coordinator's first start needs every witness, and so does one with new witnesses. After a restore beside stopped nodes it needs what it needs after a power cut.
