# `xrdfs` shows the gateway's token to hosts that the gateway would refuse

**Ended** by [a client of our own](../xrootd-client.md). The rest of this entry describes 0.5.0.

A model tester showed both on real servers (`gateway-token-follows-any-xrootd-redirect`, `gateway-trusts-revoked-xrootd-server`). 0.4.0 does the first too.

- `server` redirects a `prepare` to a host that `token_hosts` does not name, and the client logs in there with the token.
- `server`'s certificate is on a revocation list in `authorities`, and the client logs in all the same.

**Cause.** `xrdfs` follows redirects and checks certificates itself. It has no setting for either rule. `url` is not affected.

**What was tried.**

| way | result |
| --- | --- |
| Let the client follow no redirect, and read the target from its log, to call that ourselves | None of the 133 lines of its fullest log names the target |
| Follow no redirect at all | The token stays. But a host that `token_hosts` names is not reached either, so a site that redirects, perhaps only after its own failover, would stop a campaign |
| Give the client the revocation lists in one file with the authorities | The revoked server still got 3 logins |

A handshake of our own before each call was rejected unbuilt: whoever has the revoked key can pass that connection on to the true server.

**What would cure it.** [Deliveries](xrootd-redirect-takes-the-token.md) use XRootD's Python bindings, which hand a redirect back. The gateway could too, which would also cure [the unseen return](return-to-a-redirector-is-unseen.md).
That replaces its client, and every such site would have to install the bindings.

**Tests.** tests/storage/xrootd/test_trust.py.
