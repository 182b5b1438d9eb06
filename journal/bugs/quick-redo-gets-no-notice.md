# A hook never heard of a redo that took less than a second

**How it showed.** A model tester found it. Eight redos gave one notice, or none.

**Cause.** A reopening was noticed only by seeing it in the status, once a second.

**Fix.** The catalog takes a campaign off each hook's list of ends as it applies the record that reopens it.

**Test.** In `tests/core/views/test_figures_endings.py`, `each_redo_is_news_though_nobody_saw_it_run`. The tester's script
holds, with its trigger and without.

**Cost.** Two redos within one second still give one notice, after the second. Replaying an earlier release's log
may give a notice that was missed then.
