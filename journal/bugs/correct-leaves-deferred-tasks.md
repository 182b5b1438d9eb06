# `inventory correct` left deferred the tasks that the wrong entry had stopped

Two model testers found it on real processes, with `out_of_retries = "defer"` and the later sweep spent. `wait` exited 3 until a `retry`.

**Cause.** `Corrections._readers` left deferred tasks out, since they have no claim to give up. **Fix.** They count as readers, so they are let in again, and a size that no node could stage is refused for them too.
**Cost.** A task that its owner deferred also comes back.

**Test.** `tests/core/campaigns/test_corrections_of_staged_files.py`, `test_a_correction_lets_deferred_readers_in_again`. Both scripts hold, with their triggers and without.
