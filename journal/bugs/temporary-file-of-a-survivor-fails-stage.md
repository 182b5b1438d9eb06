# `paste <(... | tac) | head` failed now and then

**Ended.** A stage's files are no longer watched: [only a plain filter may lose its reader](../cut-outputs.md).

Seen once by a model tester, under load. With four such scripts on two cores, 284 of 400 runs failed.

**How it showed.** `paste` "lost its reader, but it also wrote to" `work/tacKYu8DE`, which `tac` had long removed. `sort` with a small buffer did the same.

**Cause.** A file counted against a stage if the child that made it still ran at the stage's end, since it might yet grow. So the verdict depended on which of the two ended first.

**Tried, and undone.** Such a file counted only until one of the stage's own processes removed it. None of 700 sound runs then failed.
But a second model tester got five cut results to commit. One was `zcat x | tee >(sort > t; wc -l < t >&3; rm t) | head -100000`, with 104,589 of 300,000 lines.
The wrong guess was that a removed file was of no further use. A loud failure, which a retry may pass, is the lesser bug.

**Not chosen.** To look at the file once the last child has ended. The script may have moved a cut file by then, and it would commit.

**Test.** `test_a_child_that_outlives_a_stage_may_still_remove_its_own_file` forces each order, and its sound cases are expected to fail. The test after it has the cut result.
