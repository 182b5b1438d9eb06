# `amend --intermediate` deleted earlier outputs with no word and no question

**How it showed.** A model tester found it. The dry run said only "intermediate set to true".

**Cause.** The setting holds for all outputs, and nothing counted those that steps had read already.

**Fix.** `core/steps/removals.py` works out from a command's records which outputs it would make go. The answer and
the dry run count them, and `amend` asks if there are any.

**Test.** In `tests/core/steps/test_removals.py`, `amend_counts_the_outputs_that_would_go_at_once`. In
`tests/cli/test_campaigns_step_books.py`, `amend_asks_before_it_has_outputs_removed`. The tester's script holds, with its
trigger and without.

**Cost.** A script needs `--yes` in that case. With patterns the count is an upper bound, since only the ledger
knows the files.
