# A worker or node failed on a folder that other programs can use

| the folder | what happened | now |
| --- | --- | --- |
| A scratch that a cleaner removed while the worker was idle | Every attempt failed from then on, since only the last folder was made again | All are made again |
| A scratch with a path of over 38 bytes | Python's `multiprocessing.Manager` failed with "AF_UNIX path too long". The worker added 37 bytes to `TMPDIR` | It adds 25 to 30: a worker numbers its own folders. The manual states the limit |
| One without `flock`, as on Lustre without that option | `up` said only "Function not implemented" | Both places that lock name the folder and the cause |

A short link in `/tmp` would allow any length of scratch. It was not built, since `TMPDIR` would then lead nowhere in a container that is given only the attempt's folder, which works today.

**Tests.** `test_a_cleaner_may_empty_an_idle_workers_scratch` and `test_the_path_of_tmpdir_does_not_grow_with_the_attempts_number` in `tests/worker/test_command.py`, and `tests/test_files.py`.
