# A member got the shared file beside its bundle

A model tester found it at 81d249f5. `{input_dir}/calib.dat` was not the calibration beside the member.

**Cause.** The placeholders of `shared` go by the bundle.

**Fix.** An entry that would name another member is refused. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/cli/test_members.py`, `test_a_shared_file_that_would_be_a_member_is_refused`.
