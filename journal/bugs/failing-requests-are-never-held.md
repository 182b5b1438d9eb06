# Many failing requests on an idle site ran for ever, and were not held

Found by a model in the simulator, while it wrote a test for [another bug](held-requests-fill-the-buffer.md).

**How it showed.** Of 133 requests with one failing task and no retries, on four hosts, 26 were held. 51 ran and failed without end.

**Cause.** A host's breaker trips after four failures in a row, of any campaigns. Each further failure there was forgiven, and the host barred for a while. With no success the breakers never reset, and each bar ended before the campaign's last host had failed.

**Fix.** Hosts are blamed for one task at most eight times between two successes of its campaign. After that its failures count.
That alone would hold sound tasks beside many bad hosts and a busy sound one, so they get [an appeal](bad-hosts-hold-a-lone-task.md) there.

**Tests.** Those for many failing requests and for a dozen bad hosts in `tests/core/tasks/test_blame.py`.

**Cost.** If every host is bad for long, small campaigns are held and need `retry`. Nothing tells that from bad tasks. A campaign of eight tasks or more trips its breaker instead, as before.

**Left.** Seven requests that exit with a final code on a new host are held only once the one good host has a slot for their appeals. Sound requests on a host that gives every task that code send the same reports.
To believe the code would hold those, and to wait costs only time. The last test of that file shows both the wait, as an expected failure, and its end.
