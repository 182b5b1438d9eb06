# Open: many failing requests on an idle site are not all held

Found by a model in the simulator, while it wrote a test for [another bug](held-requests-fill-the-buffer.md). It has not been run on real processes.

**How it shows.** Of 133 requests with one failing task and no retries, on four hosts, 26 were held. 51 ran and failed without end.

**Cause, by reading.** A host's breaker trips after four failures in a row, of any campaigns. Each further failure there is then forgiven, and the host barred for a while. With no success on any host the breakers never reset, and each bar ends before the campaign's last host has failed, if the tasks must queue for slots. With 60 requests on those 40 slots, all were held.

**Tried.** Nothing yet. `test_many_failing_requests_on_an_idle_site_are_all_held` is expected to fail.
