# A step that found a backlog of outputs with many files deposed every leader

**How it showed.** A model tester found it. With 2,500 outputs of 800 files, each leader formed 2 million tasks in
one turn, and lost the lead before they were durable.

**Cause.** Batches, looks in the ledger and the leader's memory of files were bounded by outputs alone.

**Fix.** All three are bounded by files too. The ledger answers for the first tasks that reach the bound, and the
former, the feeder and delivery go on with those. The outputs of a single task are remembered whatever their size,
or it could never start.

**Test.** In `tests/core/steps/test_feeder.py`,
`a_backlog_of_outputs_with_many_files_is_taken_a_batch_of_files_at_a_time`,
`a_task_runs_though_its_outputs_have_more_files_than_are_remembered`. In `tests/coordinator/test_ledger.py`,
`the_ledger_answers_only_until_it_has_enough_files`. The tester's script holds, with its trigger and without.

**Cost.** Each look reads the ledger twice, and large outputs take more looks. Delivery still keeps the files of up
to 20,000 fresh commits in memory while its destination is slow.
