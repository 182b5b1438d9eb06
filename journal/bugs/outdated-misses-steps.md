# A step went on with the old content of a corrected shared file, and `outdated` denied it

**Found** by a model tester, on real processes. Tasks that started after the correction read the old bytes,
and `wait` exited 0.

**Cause.** Corrections went by a campaign's own inputs on tape, and a step has none.

**Fix.** A correction voids the attempts of steps that share the file. A copy from before the file's floor
counts as missing, so the step is held until its supplier is redone. `outdated` follows a step's shared files,
and its parents' outputs down the chain.

**Test.** `tests/core/steps/test_shared_files.py`, `test_no_task_goes_on_with_the_old_content_of_a_shared_file`.
`tests/cli/test_steering_redo_review.py`, `test_outdated_outputs_are_found_in_redos_and_through_steps`. It fails on
e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** Such a step now stops until its owner acts.
