# A shared input was writable only for a worker's first task

**Found** by a model tester, before any release had the bug. A command under `sh` added a line to its calibration of 2 MB, and then used the file.
One task committed with the line and 23 without, and `wait` exited with 0. With a calibration of 70 kB, all had the line.

**Cause.** A cached file became a read-only mount once a second task of the campaign read it. The shell reported the failed write and went on. No process failed, so no rule saw it.

**Fix.** Only a campaign with `in_place` gets mounts. [The design's entry](../read-only-inputs.md#what-a-model-tester-found) has the options and the cost.

**Test.** `test_without_in_place_every_task_may_change_a_shared_input`, in `tests/worker/test_cached_inputs.py`.
