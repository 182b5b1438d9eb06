# A lease committed an output with no byte

A model tester found it, with a script of this name. Its input was then released.

**Cause.** Leases did not apply `allow_empty_output`.

**Fix.** They do, unless there is a receipt or no file at all.

**Test.** `tests/client/test_leases.py`, `test_a_lease_whose_files_have_no_byte_fails`.
