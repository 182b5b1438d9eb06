# After a redo whose outputs had more files, a step never read the further ones, and they were deleted

**How it showed.** A model tester found it. A step read one file a task, as `{input}`. The mended parent wrote two
files where the bad one wrote one. Each old task got both and read the first, both were removed as intermediates,
and `wait` exited with 0.

**Cause.** A task that runs again kept its parent's tasks and its number of pieces, whatever those made the second
time.

**Fix.** Before it queues a task, the feeder checks that each of its outputs gives it some files, and no more than
`files_per_task` in all. If not, the task and the other pieces of the same output are *dissolved*: abandoned for
good, under a cause and a flag that keep them out of the books. Their outputs have no reader again, so the former
makes tasks of them as in a first run. A task that reads a dissolved or abandoned one is dissolved in turn. With
`replace_superseded`, a new task removes the files of the dissolved tasks that read the same output, or its
forerunner (`coordinator/steps.py`, `forerunners`), once [nothing is lost with them](redo-overwrites-last-sound-copy.md).

**Test.** In `tests/core/steps/test_cascade.py`, `further_files_get_tasks_of_their_own`,
`a_later_redo_reaches_the_tasks_that_were_formed_anew`. In `tests/cli/test_campaigns_step_books.py`,
`the_files_of_dissolved_tasks_leave_the_destination_as_the_new_ones_arrive`. The tester's script holds, with its
trigger and without.

**Cost.** Such tasks get new names.
The log has a new cause and the checkpoint a new flag. A task that an earlier release has left beside
a committed piece of the same output cannot be dissolved, and runs as it did.

**On the way.** The first idea was to hold such a task. That leaves the owner no way on, and a command's words do
not tell whether it reads all its inputs. Adding pieces to a task would have mended this case alone. The seeded
trials' checker took a dissolved task for an abandoned one, which excuses unread files, so it now forgets such
tasks. It passed 300 further seeds.

The files of a task with no successor at first stayed at the destination: [dissolved-task-leaves-its-files](dissolved-task-leaves-its-files.md).
