# The page's progress chart rose past 100% after a redo

**How it showed.** A model tester found it. A step reached 200%.

**Cause.** The samples counted superseded commits.

**Fix.** They count valid outputs, and a root's include those of its redos.

**Test.** In `tests/core/views/test_figures_endings.py`, `the_charts_count_what_the_status_does`. The tester left steps, and
no script.

**Cost.** None.
