# With `in_place`, `tar` committed a link in place of its input

**Found** by a model tester. The archive held a dangling link, and the task committed. An input of up to 64 KiB was right, so a small trial passed.

**Cause.** The input was a symbolic link to the staged copy. The manual said so, but a command that only reads should not have to know.

**Fix.** The input is a regular file: [a read-only mount](../read-only-inputs.md) of the staged copy.

**Test.** `test_an_input_is_a_regular_file_and_leaves_no_mount_behind`, in `tests/worker/test_in_place.py`.

**Cost.** About 0.4 CPU-ms for each task, and a wait at the unmount.
