# A header that could not be parsed was logged, with its token

Found by a model tester, on real processes, with the script `rights/token-is-logged-with-a-bad-header.py`.

**How it showed.** A token's file ended in CR LF, and curl was given `$(cat FILE)`. The answer was 400, and the valid token stood in the coordinator's log.

**Cause.** aiohttp's `handle_error` logs the parser's exception, whose message quotes the line. Our answer quoted it too.

**Fix.** For a request that cannot be parsed, the log and the answer have only the kind of the error. Every node serves HTTP through this one class.

**Test.** `tests/net/test_http.py`, `test_a_line_that_cannot_be_parsed_is_neither_logged_nor_quoted`.

**What failed, and wrong guesses.** Cutting the message at its first colon was dropped before it ran: it relies on the wording of every parser's every message.

**Cost.** The answer says less about what was wrong.
