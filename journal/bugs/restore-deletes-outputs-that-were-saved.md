# Seconds after a restore, outputs that their owner had saved were removed as intermediate

A model tester found it on real processes. The backup lacked an `amend --no-intermediate`.

**Cause.** A restored catalog carried out its standing orders at once.

**Fix.** After a restore that may have lost anything, undelivered intermediate outputs from before it stay until `resume`. The alarm `outputs_spared` says so.

**Test.** `tests/core/outputs/test_retention.py`.

**Cost.** They keep their room meanwhile. One new fact of a campaign.
