# A redo left out a file that its folder had gained

A model tester found it at 81d249f5. It counted 2 of 3 files, with no alarm.

**Cause.** A task keeps the files of its submission.

**Fix.** That redo is refused. Tasks that have not run yet still read the earlier files. [copies-and-absence](../copies-and-absence.md) has the design.

The `inventory scan` or `add` that brings the file now names the folder and its campaign, if that has not ended.

**Open.** An unfinished task still commits with the earlier files. These cures were worked out from the code, and not built:

| cure | why not |
| --- | --- |
| Defer or hold the task as the file is added | A later sweep opens deferred tasks unasked. So does the approval of a trial |
| Fail the attempt, as after a correction | A `README` in each folder would fail a whole sound campaign, with no way on but a new one. The manual of 81d249f5 promises the files of the submission. A task that committed a second earlier would stand all the same |
| Call the folder's outputs outdated, until their owner accepts them | This is the right one, since it covers committed outputs too. It needs a stored cause by task, where today's causes are by file, and a redo that reads another list of files |

With checksums in the inventory, such a task reads exactly the folder of the submission. A rewritten file fails its check, or fails the task once it is corrected.

**Tests.** `tests/cli/test_folders.py`: `a_redo_is_refused_for_a_folder_that_has_gained_a_file`, and the two after it, of which the last is an expected failure.
