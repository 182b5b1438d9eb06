# A gateway that was paused during its test of the site blamed a sound file

**Found** by reading, in the search for the cause of a test that failed under load. It was shown in a test only, not on separate processes.

**How it showed.** The site refuses every download. The gateway stages a sound file to test it, and is paused for longer than that stage may take, some two hours at the defaults. The wanted file is then reported as a bad read.

**Cause.** `Witness._staged` looked at the clock before it polled. So it gave up on a file that had long come, and with no test only the count of failures decides.

**Fix.** It gives up only after a poll that began past the deadline, as a visit does before it is overdue.

**Test.** `test_a_gateway_that_was_paused_looks_at_its_test_before_it_blames` in `tests/tape/test_refused_node.py` failed without the fix.

**Cost.** One more poll for a test whose stage never ends.
