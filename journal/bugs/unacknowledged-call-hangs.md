# A call hung if it was sent on a connection that had died in silence

Found by a model tester, as a lead.

**How it showed.** A call with a patience of 90 s had not returned after 130 s, though new connections worked.

**Cause.** [The keepalive](call-hangs-on-dead-connection.md) probes only a connection with nothing unacknowledged. Otherwise Linux retransmits for about 15 minutes.

**Fix.** A client's sockets also have a `TCP_USER_TIMEOUT` of 45 s. The call is then repeated. With real packets dropped, it hung for the 100 s of the run before, and returns in 46 s now.

**Test.** `test_the_kernel_gives_up_a_call_that_is_never_acknowledged` in `tests/coordinator/test_calls.py` checks the option.

**Cost, and what else was considered.** An upload starts again if the leader reads none of it for 45 s. For that reason the nodes' streams do not get the option.
