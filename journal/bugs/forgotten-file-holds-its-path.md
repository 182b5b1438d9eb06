# After a restore, a forgotten output's file holds its plain path, and the step is `held`

Found by a model tester on real processes, in 2 of 7 runs with a restore: "step/20/sum is there already, with other content".

**Cause.** A step numbers its tasks in the order in which its parent commits. A restore that forgets those commits lets them come in another order, so the new task 20
reads other outputs than the forgotten one, whose file is at `step/20/sum`. By the same rule, any task that runs again and writes other bytes, such as a time stamp, is held too.

**The hold was no wrong answer.** On real processes, a step of three tasks was restored to before its parent ran, and two of them changed places:

- no file was replaced, and the manifests called all three old outputs `forgotten`;
- the task with the same bytes was delivered under its new id, and the other two stayed on the nodes, where `outputs --fetch` gave the right content;
- `outputs --link` linked only the one that stood, and `wait` exited with 3 and named the ways out.

Both ways out ended the step: a path with `{output_id}`, and removing the two files before a `retry`. Do not move the whole folder, as it has files that stand.

**First judged, on paper.**

| option | why not |
| --- | --- |
| Put the new output under `redone/{output_id}/`, if a forgotten one has its path | The step would be `done` while `step/*/sum` has one input twice and lacks another. A redo does the like, but its owner asked for it; an operator's restore may be news to the owner. It also needs the forgotten paths in the catalog, as manifests are read once, and misses a file that no manifest had listed yet |
| Put every output since a restore there | The same wrong glob, for every campaign and for good. `restored_floor` also rises with the next restore, and a row's path must never change |
| Remove the forgotten file | A plain path is never removed: a late removal could take the new file ([write-once](../write-once.md)) |
| Form the same tasks again | The order was in the part of the log that is lost, and manifests do not list inputs. Time stamps would differ all the same |

So the hold stayed at first. But it needs an operator, and it hid a loss: a restore is the one way in which `{campaign}/{task}/{file}` is given out twice.
On real processes, a proxy before rclone kept six `PUT`s from before a restore until the campaign had ended. They replaced all six new files, whose outputs had been dropped.

**Fix.** A family that has been through a restore that lost entries gives each output a *detour*, `redone/{output_id}/`. The node takes it if a path has other content.
That needs no paths in the catalog, and covers files that no manifest listed. Such a write also counts as contested, so at a store that ignores conditions every new file takes the detour.
Elsewhere, outputs with free paths or equal bytes keep their plain ones. The manifests have the path that was used, and `collect` removes it.

**Cost.** A glob sees the forgotten file, as after a redo, so the campaign's history in `status` now says that. In such a family a stranger's file, or two tasks with one path,
also lead to the detour and not to a hold. An output that turns aside at its second file leaves its first at the plain path too, unlisted.

**Seen.** With time stamps as outputs, at MinIO, `wait` exits with 0 where it gave 3. With the proxy, all six files keep their bytes, at rclone under `redone/` and at MinIO at their plain paths.
[A campaign that is forgotten whole](namesake-holds-its-paths.md) needed more.

**Tests.** `tests/core/outputs/test_recap_in_steps.py`, whose tests of the hold and its two ways out are gone, and `tests/storage/export/test_export_after_restore.py`.
The random walks now draw plain paths too, and 220 seeds hold.
