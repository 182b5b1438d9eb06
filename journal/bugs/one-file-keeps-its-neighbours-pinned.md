# One file whose release got 403 or 500 kept its whole batch pinned

Found by [the gateway's trial](../gateway-trial.md).

**How it showed.** The same batch was sent for ever.

**Cause.** Only a plain refusal was halved.

**Fix.** A release gives way like any other call, and is halved however it fails, unless a repeat could take another user's pin. The special case `hopeless` is gone.

**Test.** Seeds 5 and 37 in tests/trials/test_gateways.py.

**Cost, and what else was considered.** A 403 to releases alone now raises the alarm for unreleased files, not that for credentials.
