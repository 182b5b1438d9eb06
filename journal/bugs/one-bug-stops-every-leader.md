# Any loop or error that one leader met stopped each next one too

Model testers found two cases on real processes. An `amend` in a trial of a pairwise reduction froze each leader in turn.
After an upgrade, a campaign over members of bundles ended each coordinator with a `ValueError`. Both outlasted a restart of all.

**Cause.** Each case had its own, which is mended elsewhere. They share this one: every leader takes up the same log, and nothing told it what had stopped the last.

**Fix.** A watchdog interrupts an endless turn. Work that only reads fails alone, and a campaign that ends two terms is set aside: see [the design](../a-loop-that-was-missed.md).

**Tests.** `tests/coordinator/test_watchdog.py` and `test_failed_terms.py` plant loops and errors in a real coordinator.
`tests/core/catalog/test_set_aside.py` and `tests/trials/test_set_aside.py` check the promises of a campaign that is set aside.
