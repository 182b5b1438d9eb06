# After a restore, outputs that were whole at their destination were called lost

It was in the project's own records, and a model tester showed it on real processes. They had been delivered and dropped after the backup, and the alarm advised a redo.

**Cause.** Nothing asked the destination. **Fix.** A lost output that is still owed, and was made before the restore, goes to any node as an order to look. If every file is there with its SHA-256, that is its delivery.
Until then the campaign is `delivering`, so `wait` does not answer early. Asking about every lost output was rejected: what was asked is not stored, so each failover would reopen any campaign that ever lost one.

**Cost.** Those outputs are read once at the destination, and the ones that are missing once more by each leader. The alarm can stand for the seconds that this takes.

**Test.** `tests/core/outputs/test_delivery_of_owed_outputs.py`, `test_after_a_restore_only_what_the_destination_lacks_too_is_lost`, which fails on e457525. The tester's script now holds, with its trigger and without.
