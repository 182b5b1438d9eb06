# A failed job commits if its shell has not marked it as one

**Open.** It takes all of these: the shell gives no mark, forks nothing more while the job runs, outlives it, and does not ask for its status.

**Cause.** The kernel has no notion of a job. [The worker reads the marks](../statuses-alone.md#what-a-job-looks-like) that POSIX prescribes. Under `set -m` there are none.
Within another job, INT and QUIT are ignored already, which leaves the input from `/dev/null`. Bash omits that where the input is redirected, and zsh left none in the runs here.

**Tried.** Four other signs were read from `strace` of three shells. The parent's `wait4` is the same for `a` and for `a & wait` in Bash. Stopping at each `sigaction` would show
that Bash ignores QUIT twice in a job and once otherwise, but costs a stop in every child, rests on an accident of one shell, and says nothing under `set -m`. A process group
of its own marks foreground commands too, under `set -m`. Counting every child of such a shell would fail each `test || fallback` in a script that is run with `&`.

**Test.** `test_a_job_is_seen_even_if_bash_does_not_mark_it` in `tests/worker/test_roles.py` is expected to fail.
