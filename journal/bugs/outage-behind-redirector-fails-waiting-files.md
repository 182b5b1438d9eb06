# An outage behind an XRootD redirector cost waiting recalls their place

Found by a model tester, on a real manager and server.

**How it showed.** With the server down for over ten polls, 8 waiting files counted as failed, and were cancelled and staged again on its return.

**Cause.** The manager answered the gateway's ping itself. So the polls seemed to fail while the site worked.

**Fix.** A ping also asks about a made-up name beside the file that was last polled, and fails unless some answer comes.
At first it asked about that file itself. It then had to excuse a broken connection, or one file that the server cannot bear would pass for an outage. A model tester showed that a balancer which accepts and closes brought the bug back.

**Test.** `test_a_ping_fails_while_the_server_behind_a_redirector_is_away`, in tests/tape/test_xrootd.py.

**Cost.** A ping, which only follows a failure, runs `xrdfs` once more, and again for each redirector.
