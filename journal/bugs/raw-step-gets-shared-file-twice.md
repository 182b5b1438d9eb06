# A `with_raw` step got a file twice if it was both a raw file and a shared one

Found by a model tester, on real processes.

**How it showed.** A parent and its step both named one calibration in `shared`. Each task of the step had it twice in `{inputs}`.

**Cause.** The raw files come from the task list, and the shared ones from the supplier. Nothing compared the two.

**Fix.** `Feeder.inputs` leaves out a shared file that every task of the parent reads.

**What failed.** The first try left it out of any task that had it among its raw files. An older test showed the harm: where one data file also serves as the reference,
the one task that has it would find something else as its last input. Such a file has two roles, and comes in both places.

**Test.** `test_a_shared_file_comes_once_if_the_parent_shares_it_too`, in `tests/core/steps/test_raw_outputs.py`.

**Cost.** A command that named the second copy by its place must name the first.
