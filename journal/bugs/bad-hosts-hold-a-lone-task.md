# Slow or many bad hosts got a sound task held, beside a host that worked

It was a limit of [the rules for bad hosts](../bad-hosts.md), which a model had shown in a test.

**Cause.** A campaign with no success got appeals only after quick failures, and only on eight hosts. It was thought that a cure must run every slow typo on eight.

**Fix.** The evidence is compared. A host *works* if it has had a success, or another campaign's attempt has lasted a minute there, unless it is failing everything. A task that has failed on no such host gets an appeal while one that works is untried.
So a typo on a site that is at work costs what it did before.

**Limit.** Hosts that do well with other campaigns, and fail this one slowly or eight in a row, are believed. So are any hosts if none is known to work. Only the number of tries could tell more, and `retries` sets that.

**Tests.** In `tests/core/tasks/test_blame.py`, the slow case of `test_a_lone_task_outlives_four_bad_hosts_however_slowly_they_fail`, which was expected to fail, and the last test.

**Cost.** A typo that has met only new hosts runs on up to nine, and is held only once a working host has had a slot for it.
