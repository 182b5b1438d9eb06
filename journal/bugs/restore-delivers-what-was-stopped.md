# A restored cluster at once delivered what had been stopped

A model tester found it at 81d249f5, with a script of this name. 18 of 18 outputs of a release that was amended, cancelled or paused after the backup were delivered.

**Cause.** Only redos and intermediate outputs had a hold.

**Fix.** One hold covers all that a restore may have forgotten, and only `accept` ends it. [acceptance-after-a-restore](../acceptance-after-a-restore.md) has the design.

**Test.** `tests/core/campaigns/test_acceptance.py`, and the walks of `tests/trials/test_write_once.py`.
