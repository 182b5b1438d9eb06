# `inventory list --campaign` called a file done whose output was lost

**How it showed.** A model tester found it. `--remainder` did list it.

**Cause.** It went by the tasks' states alone.

**Fix.** Such a file is `given_up`, and so uncovered.

**Test.** In `tests/coordinator/test_ledger.py`, `a_file_whose_output_is_lost_is_not_covered`. The tester's
script holds, with its trigger and without.

**Cost.** None.
