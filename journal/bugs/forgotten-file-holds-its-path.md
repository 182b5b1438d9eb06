# After a restore, a forgotten output's file holds its plain path, and the step is `held`

Found by a model tester on real processes, in 2 of 7 runs with a restore: "step/20/sum is there already, with other content".

**Cause.** A step numbers its tasks in the order in which its parent commits. A restore that forgets those commits lets them come in another order, so the new task 20
reads other outputs than the forgotten one, whose file is at `step/20/sum`. By the same rule, any task that runs again and writes other bytes, such as a time stamp, is held too.

**It is no wrong answer.** On real processes, a step of three tasks was restored to before its parent ran, and two of them changed places:

- no file was replaced, and the manifests called all three old outputs `forgotten`;
- the task with the same bytes was delivered under its new id, and the other two stayed on the nodes, where `outputs --fetch` gave the right content;
- `outputs --link` linked only the one that stood, and `wait` exited with 3 and named the ways out.

Both ways out ended the step: a path with `{output_id}`, and removing the two files before a `retry`. Do not move the whole folder, as it has files that stand.

**Tried, on paper.**

| option | why not |
| --- | --- |
| Put the new output under `redone/{output_id}/`, if a forgotten one has its path | The step would be `done` while `step/*/sum` has one input twice and lacks another. A redo does the like, but its owner asked for it; an operator's restore may be news to the owner. It also needs the forgotten paths in the catalog, as manifests are read once, and misses a file that no manifest had listed yet |
| Put every output since a restore there | The same wrong glob, for every campaign and for good. `restored_floor` also rises with the next restore, and a row's path must never change |
| Remove the forgotten file | A plain path is never removed: a late removal could take the new file ([write-once](../write-once.md)) |
| Form the same tasks again | The order was in the part of the log that is lost, and manifests do not list inputs. Time stamps would differ all the same |

So the hold stays, as it is what tells the owner that the plain paths have stale files. Still to do: the alarm could say that a restore is the cause.

**Tests.** `tests/core/outputs/test_recap_in_steps.py`, where `test_a_step_with_plain_paths_ends_by_itself` is expected to fail.
