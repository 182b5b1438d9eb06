# Requests that a site would neither serve nor cancel stopped all reads, and no alarm said so

Found by a model tester, on real processes.

**How it showed.** One stuck cartridge filled `staged_bytes`. The alarm said that the drives went on with others.

**Cause.** [Such holds now stay counted](refused-cancel-leaks-pins.md), but were not among the stuck ones.

**Fix.** They are, so the alarm and `why` give the cancel's error, and other libraries stand in.

**Test.** `test_requests_that_cannot_be_cancelled_are_trouble_until_they_expire`.

**Cost, and what else was considered.** **The wait stays**, for `disk_lifetime_s` each time, so the tester's script, which wants the sound cartridge read at once, still fails. 0.4.0 read on by passing `staged_bytes`: the site may bring those files at any time.
