# An input that was never opened does not fail its task

**Problem.** `submit` checks that a command names its inputs, but `echo {input1}; cat {input0}` names an input and does not read it. Could the worker see that?

**It could, and cheaply.** An inotify watch on the input's inode costs 10 µs, and no stop. A watch with no event proves that no process on the host opened the file.
We had [guessed](bugs/mention-of-inputs-passes-for-reading.md) that it would cost a stop at each call. That was wrong.

**But the fact gives no verdict.** Each of these commands ran with a watch on `b`:

| command | is it sound? | `b` opened | `b` read, as inotify sees it |
| --- | --- | --- | --- |
| `cat a b`, `head -n1 a b` | yes | yes | yes |
| `wc -c a b`, and a program that maps `b` | yes | yes | no |
| `grep -q x a b`, `cat a b \| sed 1q`, `awk 'NR==5{exit}' a b` | yes | no | no |
| `stat -c %s a b`, `ln a b FOLDER` | yes | no | no |
| `echo b; cat a` | no | no | no |
| `exec 3< b; cat a` | no | yes | no |

`grep -q x a b` and the faulty `grep -q x a` make the same calls if `a` has an `x`. So the rule would hold sound tasks by their data, perhaps weeks into a campaign.
An index that a program needs only for some queries is alike. `{input0}`, "where the first alone is meant", is documented since 0.5.0, and would fail too.
An input that tasks share through the cache or `in_place` has one inode, so another task's open would hide the fault.

**Decision.** There is no watch. The check of names stays, since it refuses the usual mistake at `submit`, before any tape is read. The manual states the limit.

**Not tried.** An alarm for a campaign in which no task has ever opened some input would have few false cases. It needs a new field in each result.
