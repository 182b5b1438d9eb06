# A webhook could not be reached through a proxy

**Cure.** `notify add --proxy`. Following `http_proxy` was the other way. It would have rerouted hooks that work today, at sites that set it for other traffic.
And a proxy on the leader's own machine would have taken an owner's hook to loopback. A proxy that an owner names passes the same guard as any address.

**Test.** `test_a_webhook_is_reached_through_its_proxy` in `tests/cli/test_notify.py`.
