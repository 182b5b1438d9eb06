# After 100 bad files, `failures` named no further one

**Found** by a model tester, on real processes. It listed the 100 that had been retired, and the rest as
`(others)`.

**Cause.** The first 100 keys of each kind stayed for good.

**Fix.** The one that failed longest ago gives way. A host's count comes from the ledger, so its rate is right
if it comes back.

**Test.** `tests/core/campaigns/test_redo_stored.py`,
`test_the_latest_failures_are_named_however_many_came_before`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** `failures` also reads the ledger's failures. A cause or a cartridge that comes back counts anew.

**On the way.** Dropping the smallest group would let newcomers push each other out for ever. Of more than 100
bad files at once, only 100 were named, [until later](failures-names-100-bad-files.md).
