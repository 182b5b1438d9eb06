# A lease committed an output of which its disk had lost a part

**Found by** a model tester.

**How it showed.** The engine's disk refused writes for a moment, and the output committed with zeros in it.

**Cause.** Workers ask the kernel for lost writes, and leases did not.

**Fix.** A commit checks the inputs and flushes the output, by the worker's own calls. On an error the lease lapses, and the task is lent again with no retry used.

**Test.** In tests/client/test_leases.py, `test_a_lease_whose_disk_has_lost_a_write_is_lent_again`.

**What failed, and wrong guesses.** Nothing else was tried.

**Cost.** One `fdatasync` for each output file.
