# A real tape site kept the simulated library's clock, 100 times too fast

Found by a model tester, on real processes.

**How it showed.** `[tape]` was edited as the guide says, and `plan` gave 0.10 h for work of 9.5.

**Cause.** `init` wrote `time_scale = 100`, which every kind of library takes.

**Fix.** It writes `simulated_time_scale`, which other kinds refuse by name. To refuse `time_scale` itself for them would have ended rehearsals against a simulated site.

**Test.** `test_a_real_site_does_not_inherit_the_simulated_librarys_clock` in `tests/site/test_init.py`. The script holds, with its trigger and without.

**Cost.** A second name for one setting. A file that already has the mistake cannot be told from a rehearsal's, so the changelog says to look.
