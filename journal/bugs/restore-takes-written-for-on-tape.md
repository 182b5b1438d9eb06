# After a restore, outputs that were only written passed for archived

Found by a model tester, on real processes.

**How it showed.** The restore forgot `amend --until written`. The campaign was `on_tape` again, and ended with nothing on tape.

**Cause.** `Courier._sendable` believed any manifest about an output from before a restore, though no manifest says what was asked for.

**Fix.** Where tape is asked for, the site is always asked.

**Test.** `test_after_a_restore_a_manifest_does_not_show_that_an_output_is_on_tape` in tests/core/outputs/test_archiving.py.

**Cost, and what else was considered.** Each output dropped since the backup is looked for, read back if it is on disk, and listed again. If the restore also forgot another path or route, it is not found until the owner repeats that `amend`.
