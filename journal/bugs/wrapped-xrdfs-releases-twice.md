# A release was sent twice if `xrdfs` was a script

Found by a model tester, on a real server, with a script that ran the client with no `exec`. [A fix in this round](busy-answer-behind-redirector-leaks-pin.md) had caused it.

**Cause.** The signal that ends the client before it resends went to one process, the script. The test then showed a second way: a script that uses descriptor 3 closed the watch.

**Fix.** The signal goes to the call's process group, and the watch stays in a parent process.
A model tester showed that this lost a script that ends in `exec setsid xrdfs`, which had been safe. So a second watch signals the group that the program founds, which also covers `exec timeout`.

**Test.** `test_a_client_that_a_script_starts_is_killed_too`, in tests/tape/test_xrootd.py.

**Cost.** One more process during a stage or release. A script that starts the client as a child in a further process group, or hides the temporary folder from it, still defeats this.

**Since replaced** by [a client of our own](../xrootd-client.md).
