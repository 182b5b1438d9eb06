# After a redirect, the gateway cannot always tell whether a server got a release

**Ended** by [a client of our own](../xrootd-client.md), which never goes back to a redirector. The rest of this entry describes 0.5.0.

Found by model developers by reading, and then shown on real processes with a real XRootD manager and server.

| fault | what the gateway takes it for | result |
| --- | --- | --- |
| The server's link breaks before its answer, and the manager then answers with an error | the server's refusal | The site got 2 releases of one pin. A relay gave that error: the real manager redirects again, which holds |
| The manager goes between the run of `xrdfs` that meets it and the next, which may follow one redirect | a lost reply | The file stayed pinned, and `library pins` listed it |

A server that refuses the login behind a manager was suspected too, but holds: all 8 releases waited for it.

**Cause.** After a failure at the server, the client goes back to the manager, and logs nothing at the level that [the gateway watches](busy-answer-behind-redirector-leaks-pin.md).
So the manager's error or absence reads the same whether or not a server has had the request.

**What was tried.**

| way | result |
| --- | --- |
| Watch the level Debug, where the client logs each error before it goes back | A sound redirected call logs its trace-back there too. The client was killed before it printed the request's id in 20 of 20 stages |
| Take any direct error after a redirect for a lost reply | It cures the first. But a server's plain "not authorized" then leaves its files pinned, behind one manager and two. That takes one fault, and the bug two |

To stop the client at each line, and not kill it, was not tried: a stop need not reach the writing thread before it sends.

**Tests.** `test_a_reply_is_lost_though_the_redirector_would_then_answer_with_an_error` and `test_a_release_goes_on_if_the_redirector_goes_before_any_server_has_it`, in tests/tape/test_xrootd.py.
