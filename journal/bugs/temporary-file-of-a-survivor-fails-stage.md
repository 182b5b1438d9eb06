# `paste <(... | tac) | head` failed now and then

Seen once by a model tester, under load. With four such scripts on two cores, 284 of 400 runs failed.

**How it showed.** `paste` "lost its reader, but it also wrote to" `work/tacKYu8DE`, which `tac` had long removed. `sort` with a small buffer did the same.

**Cause.** A file counted against a stage if the child that made it still ran at the stage's end, since it might yet grow. So the verdict depended on which of the two ended first.

**Fix.** Such a file counts until one of the stage's own processes removes it, before or after that end. So does one that a child held, if that child had not lost its reader. Of 700 runs none failed.

**Test.** `test_a_child_that_outlives_a_stage_may_still_remove_its_own_file` forces each order.

**Not chosen.** To look at the file once the last child has ended. The script may have moved a cut file by then, and it would commit.

**Cost.** A child that outlives its stage, removes its own draft and exits with 0 is excused, as one that ends first [already was](../lost-readers.md).
