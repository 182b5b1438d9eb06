# Missing files beside many held tasks cost every leader the lead

A model tester found it on real processes. With 400,000 tasks held, a cartridge that lacked 3,333 files changed the
lead 14 times in 64 s.

**Cause.** Each file made a record, and each record a pass over all held tasks. Each newly unreadable cartridge also
made a pass over the inventory for every earlier one, and each deferral one more.

**Fix.** Held tasks are weighed once a step, and from the files on disk where those are fewer. A step makes records
for at most 100 reasons, and further files share the last. Only cartridges with news are checked, eight a step. A
small withdrawal of claims makes no pass over the inventory.

**Test.** `tests/core/test_engine_long_steps.py`,
`test_many_missing_files_are_held_with_few_records_and_no_pass_over_the_held`. It fails without the fix. The tester's
script now holds, with its trigger and without.

**Cost.** Past 100 files in one step, the reason names only the first of the rest.

**On the way.** An allowance for dead files was the first idea. A file that waited for its turn would have been
ordered again, and then skipped as on its way.
