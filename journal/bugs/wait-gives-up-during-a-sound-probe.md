# `wait` gave up while a sound probe was running

Found by a model tester, on real processes.

**How it showed.** After a run of bad files, or a glitch of 2 s, sound tasks took 40 s. `wait` exited with 3 after 30 s, and all then committed.

**Cause.** The client looked only at the breaker, which stays tripped until a probe has ended well.

**Fix.** `why.promising` holds until the first probe has failed, and while one has run twice as long as any that failed. The 30 s count from its end.

**Test.** `tests/client/test_waiting.py`. The script holds, also with `--control`. With `--glitch` it can no longer set its scene up: it gives `wait` 200 s, and the tasks that `wait` now rightly waits for take longer. `it_outlasts_a_glitch_though_the_first_sound_task_is_long` takes its place.

**Cost, and what else was considered.** For a bad release, `wait` ends one probe later. Going by `why.probing`, as `map` does, was rejected on paper: slow failures overlap, so some untried task is running for hours.

**A regression.** `map` waits in short turns, and shows the traceback after the first. That turn now lasted as long as the probe, and `a_map_waits_for_a_probe_that_is_running` hung. `map` judges the probes itself again.
