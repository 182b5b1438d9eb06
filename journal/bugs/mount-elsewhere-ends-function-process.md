# Any mount on the machine ended a function's process

Found by a model developer: `test_one_process_gives_each_task_its_own_folders_names_and_log` failed once in a whole run. Its report was not kept.

**Wrong guess.** A race under load. 6,842 calls by six workers on two cores kept their processes.

**Cause.** A shepherd retired whenever its table of mounts changed, even if that was the machine's own table, which its successor would share. Tests of full disks mount a tmpfs there.
Beside a loop of mounts the test failed 20 times of 20, with a new process for the second task. No other way to fail it was found.

**Fix.** Only a shepherd with a mount namespace of its own watches the table. All of `tests/worker` passes beside that loop.

**Test.** `test_a_mount_retires_no_shepherd_that_shares_the_workers`.

**Cost.** None. Where secrets are hidden under mounts, a new mount still retires the shepherd, since it may have uncovered them.
