# `wait` never ended once held tasks had stopped all reads

Found by a model tester, on real processes.

**How it showed.** With one file in twenty bad, held tasks came to pin a third of the buffer. `why` said that only the owner could help, but `wait`, `results(partial=True)` and a loop over leases went on for ever.

**Cause.** The state was `running` while any task was open.

**Fix.** In [the search for whom it waits](../whom-a-campaign-waits-for.md), such a campaign is `held`, and so are its steps. It must have stood still for 15 s, with all storage in reach, and held tasks and paused campaigns alone must explain the lack of room. No campaign that may still run may read one of its files, and its tasks must not be about to yield.
The same hang had two more forms. A step's held tasks can stop its parent, by their files or their inputs in the output area, and both are then `held`. And a `wait` for several campaigns ends if the rest stand still behind one of them that is held.

**Test.** `tests/core/views/test_awaited.py`: `a_wait_ends_once_held_tasks_keep_all_further_files_out`, and `a_wait_goes_on_while_another_campaign_may_read_its_files`.

**Cost, and what else was considered.** Ending `wait` on `why.blocked` would have been one line, and early: that is also true while the last tasks run, between two pilots, and while a sharer's reads feed the campaign. A wait does go on while a sharer lacks workers, or may get room that another campaign frees, and at a group's limit on outputs. All have alarms.
