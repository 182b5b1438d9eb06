# A pilot that its cgroup's freezer paused committed a cut output

Found by a model tester, on real processes.

**How it showed.** 12,333 of 400,000 rows committed, under cgroups v1 and v2. `STOP` and `CONT` did no harm.

**Cause.** A freeze cuts a blocked `write` short as a signal does, but the tracer gets no stop.

**Fix.** Each shepherd has a thread that sleeps with all signals blocked, `worker/sentry.py`. If its CPU clock moves, and the command got no `STOP`, an attempt with a pipe or socket is handed back.

**Test.** `tests/worker/test_sentry.py`. It stops the shepherd alone, since a freezer needs root. The tester's script uses both real ones.

**Cost, and what else was considered.** Such attempts lose their work at each freeze, even if their programs would have written the rest. The call cannot be finished for them, since they thaw together with the tracer. A gap in the clock would miss a short freeze, and take load for one. `cgroup.events` exists only in v2.
