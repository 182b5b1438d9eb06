# `TMPDIR` was too long for a socket in a batch job's scratch

**Found** by a model tester. `multiprocessing.Manager` worked in a scratch of 64 bytes by hand, and failed as a task.

**Cause.** The worker adds 25 bytes, Python 32, and a socket's path may have 107.

**Fix.** A `TMPDIR` of over 75 bytes leads through one link in /tmp, which goes with the worker's scratch.

**Test.** `test_a_socket_fits_in_tmpdir_however_long_the_scratchs_path_is`. A first version kept a function's `TMPDIR` at the folder of its import, which that test showed.

**Not chosen.** Shorter names only move the limit. `/proc/self/cwd` changes with each `cd`.

**Left.** A `container` keeps the long path, and so does a machine whose /tmp takes no link. A command that hides /tmp itself must use `$PWD`.
