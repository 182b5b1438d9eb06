# A request that ends as the shutdown times out leaves a traceback

**Found by** the full test run, twice: `test_three_coordinators_over_tls_and_no_secret_reaches_a_log` found a traceback in a coordinator's log.

**Cause.** At shutdown, aiohttp waits on a future that the request's handler resolves. The timeout cancels that future, and aiohttp forgets it only one turn of the loop later.
A handler that ends in between resolves a cancelled future, and `InvalidStateError` is logged. The answer has been sent by then, so only the log suffers.

**Fix.** `net.http.Connection.shutdown` waits for the handler's task with `asyncio.wait`, which cancels nothing. Filtering the line out of the log would have hidden other errors of that type.
The simulated tape site uses aiohttp's own connections, and can still log the line.

**Test.** `test_a_request_may_end_in_any_turn_of_a_shutdown` ends a request in each of twelve turns. One of them fails without the fix.
