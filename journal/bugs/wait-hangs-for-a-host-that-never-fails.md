# One host that handed probes back kept `wait` going for a bad release

Found by a model tester, on real processes.

**How it showed.** The host got two probes a second without end. It was a regression of [this fix](map-is-cancelled-by-two-bad-hosts.md).

**Cause.** Only a failure made a host count as tried, and not a temporary exit code or a failed fetch.

**Fix.** Any end of a probe does, and so does the death of its worker.

**Test.** `tests/client/test_waiting.py`: `it_gives_up_though_one_host_only_ever_hands_the_probes_back`.
