# Under a worker that runs as root, a payload unmounted the cover and read the tokens

**Found.** By a model tester. `umount secrets` worked.

**Cause.** The command kept all of root's capabilities.

**Fix.** While secrets are hidden, the command keeps only those for files, low ports, priorities and
limits, and can gain none at an `exec`.

**Test.** `tests/worker/test_pilot.py`, `test_a_command_finds_no_way_to_the_secrets`. It failed
before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** Root's commands that mount, change user or make devices need `--no-hide-secrets`.

**On the way.** Dropping `SYS_ADMIN` alone leaves ways round: the worker's `/proc/PID/root`, opening
by handle, a device for the disk, and becoming a user whose processes see the folder. So a few are
kept, rather than a few dropped. It is still no sandbox: root's command can write any other file.
