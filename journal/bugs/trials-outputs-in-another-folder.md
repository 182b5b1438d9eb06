# A late destination put a trial's outputs in another folder

**Found** by a model tester, on real processes. They went to `NAME.trial-2/`, and the others to `NAME/`.

**Cause.** Only the redo's declaration put the root's name for `{campaign}`.

**Fix.** A new destination or path does so too, through `redirect.among_its_roots`. Files that were delivered stay where they are.

**Tests.** In `tests/coordinator/test_expansions.py`: `test_a_late_destination_puts_a_trials_outputs_among_the_others`.
