# A `with_raw` step got a file twice if it was both a raw file and a shared one

Found by a model tester, on real processes.

**How it showed.** A parent and its step both named one calibration in `shared`. Each task of the step had it twice in `{inputs}`.

**Cause.** The raw files come from the task list, and the shared ones from the supplier. Nothing compared the two.

**Fix.** `Feeder.inputs` leaves out a shared file that the task has among its raw files, as a campaign that reads tape does. The first try worked.

**Test.** `test_a_shared_file_that_is_a_raw_file_too_comes_once`, in `tests/core/steps/test_raw_outputs.py`.

**Cost.** A command that named the second copy by its place must name the first.
