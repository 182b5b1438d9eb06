# A killed `get` alarmed the operators, and a detoured one blamed the tape service

A model tester found it at 81d249f5, with a script of this name. The second script is `detoured-get-blames-the-tape-service`.

**Cause.** Two views took a download's client for a worker, or for whatever is no storage node.

**Fix.** Neither view counts it. [what-a-person-may-send](../what-a-person-may-send.md) has the design.

**Test.** `tests/coordinator/test_downloads.py`, `test_a_client_that_is_gone_or_detoured_raises_no_alarm_about_the_site`.
