# A file whose cancel was refused with 400 or 409 was pinned when it came, and never released

Found by [the gateway's trial](../gateway-trial.md).

**How it showed.** Its row had gone too.

**Cause.** Only a cancel that kept failing counted as unheard.

**Fix.** After any failed cancel, the holds stay until no file is waiting. They count for `disk_lifetime_s` at most.

**Test.** Seeds 40, 96 and 1273 in tests/trials/test_gateways.py.

**Cost, and what else was considered.** At a site that takes no cancels, unwanted reads keep their part of `staged_bytes` until they come.
