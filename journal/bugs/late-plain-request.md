# An HTTP request with no `Carousel-Call` can arrive late, and undo a later one

**Fixed since.** However young its connection, a request is refused if the same thing has been changed since that opened. The proxy's case cannot be detected, and is an assumption. What follows is the earlier state.

**Was open.** Only if a proxy holds it back, or it is under a second late and was not repeated.

Left by [the fix for our own clients](late-command-undoes-later-one.md), and shown by a model with a raw socket.

**How it showed.** A `pause` was held up on its way. Its caller sent it again, and later `resume`. Then the first one arrived,
and the campaign was paused.

**Cause.** Such a request has no identity and no time. But its connection has a time: with TLS nothing can be sent before
the leader has answered the handshake.

**Fix.** A plain connection whose token may change things ends after one request, so its age is that of the request. A change
is refused with a 503 if another was decided since its connection opened, and either the connection is over a second old,
or the same change was made meanwhile and another after it.

**What was tried.** Without the second, `curl`s that run side by side would refuse each other during their handshakes.
Without ending the connections, a script with a pool of them would be refused whenever someone else had changed
anything since its last call.

**Why the rest cannot be fixed.** A request that a proxy sends late on a new connection is, byte for byte and in its
timing, what a caller sends who wants to pause again. To refuse one is to refuse the other. Only the header tells them apart.

**Tests.** `tests/coordinator/test_api.py`. The proxy's case is expected to fail.

**Cost.** A handshake for each plain request of an operator or an owner. On a busy cluster, a plain change that takes over a second to
send has to be repeated, or to carry the header.

## The second attempt

| option | verdict |
| --- | --- |
| Require `Carousel-Call` | It breaks every `curl` line of the manual, and a first try with the header is no safer. Not built |
| Refuse after any later change, at any age | Parallel `curl`s refuse each other. Not built |
| Prove that the caller still waits, by an interim response and its acknowledgement | A proxy acknowledges for the caller, and some clients fail on a 1xx. Not built |
| Refuse after a later change to the same thing | Chosen. Equal changes, and one verb on different tasks, still pass each other |

A plain change is now also dropped if its caller has hung up by the time that it is ready, not only as it arrives. The proxy's
expected failure is gone, since it asked to refuse the very bytes that a second `pause` sends.
