# A large campaign with shared inputs cost every leader the lead

A model tester found it on real processes. With 20 million tasks and two calibration files the lead changed every 5 s,
nothing committed, and each coordinator grew past 36 GB.

**Cause.** When a shared file was staged, and again in each new leader's scan, all inputs of all its readers were
gathered in one step, which outlasted the lease. Each term also had threads of its own, so the plans of deposed
leaders piled up.

**Fix.** `TaskQueues.offer` keeps a list of searches, which take turns within an allowance of 2²⁰ inputs a step. A
wide file's readers are a view of the index, never a copy, and a task's first and last input rule out most before the
rest are gathered. All terms share two job threads.

**Test.** `tests/core/test_engine_long_steps.py`, `test_the_readers_of_shared_inputs_are_not_all_gone_through_at_once`.
It fails without the fix. The tester's script now holds, with its trigger and without.

**Cost.** A task whose own file came before the shared one is found some steps later. A new leader's plan may wait for
an earlier term's.

**On the way.** Finding tasks only from their files with few readers would miss a parameter scan, whose inputs are all
wide. The rerun was at the script's size, 1 million tasks with 40 shared inputs, and not at 20 million.

**A sibling.** A shared input that proved missing held all its readers in one step: 2.5 s of CPU for 2 million tasks in
the simulator, nearly all in `np.unique`, which hashes. They are now sorted, and held 2¹⁹ a step, and the leader keeps a
count of held tasks in place of a set. The first step takes 0.24 s for 8 million. The test is
`test_the_readers_of_a_missing_shared_input_are_held_over_several_steps`. It was not run on real processes.

**It came back by another way.** The script later showed 4, 8, 0 and 4 changes of leader in four runs. `py-spy --gil` put 7 to 8 s at one `numpy.repeat` and one `numpy.tile`, which hold the interpreter's lock, and so starve the lease's thread.
A selection is resolved in one of the leader's threads if it reads little of the inventory. A million files by their dataset are little, but with 40 shared inputs their list has 41 million entries. That virtual machine is also slow to give out fresh pages.

The entries now count against the same allowance, so such a list is made in a process of its own (`a_selection_is_not_small_if_its_shared_inputs_make_its_list_large`). The planner repeats its columns a part at a time.
The longest stretch with the lock at one line was then 0.15 s, and the leader stayed. A lease in a process of its own would cure the kind, and was not tried.
