# A call hung for ever if its connection died in silence

**Found by** a model tester.

**How it showed.** A poll of `wait` never returned once its connection's packets were dropped, though new connections worked.

**Cause.** An answer has no time limit, and sockets had no keepalive.

**Fix.** Every socket of `http.session` has one, which ends a dead connection after 45 s. The call is then repeated.

**Test.** In tests/net/test_http.py, `test_the_kernel_gives_up_a_connection_that_died_in_silence_within_a_minute` checks the options. The tester's script drops real packets.

**What failed, and wrong guesses.** Nothing else was tried.

**Cost.** A probe every 15 s on a silent connection.
