# A call of the Python client could hang for ever

In the labs `pilots 1` and `everything 1`, on full cores, several of the load's calls never returned, though the cluster was idle. One was a `wait` with a timeout of 5 s. So neither lab reached its verdict.

**Cause.** Beside a slow request, probes ask who leads, and are cancelled when the answer comes. The log of `everything` had such a probe marked as cancelling, and yet parked in its endless wait:
its HTTP call had swallowed the cancellation. The request then waited for the probe to end. Where the library swallows it was not found.

**Cure.** After its call, a probe raises the cancellation itself if one is pending. The labs have not been run since.
