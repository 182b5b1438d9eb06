# A `Client` that was called from its own `watch`, or after a fork, hung for ever

A model tester found it on real processes. Neither `timeout_s` nor `patience_s` ended the wait.

**Cause.** A call waits for the client's thread. A `watch` runs on that very thread, and a forked process lacks it.

**Fix.** Such a call is refused at once, with the way out: another `Client`. Making them work was not tried. A forked child would share its parent's sockets and call numbers, and a `watch` on the caller's thread would change when it runs.

**Tests.** Two in `tests/client/test_blocking.py` hang without it. The script holds in both forms, with its trigger and without.

**Cost.** None. A call on a closed client now raises `BadInput`, where it raised `RuntimeError`.
