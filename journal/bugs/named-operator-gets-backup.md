# A named operator could download the backup

A model tester found it on real processes. It held each webhook's whole address.

**Cause.** The route went by the role, and only the command line held back.

**Fix.** No named token is admitted to that path, on any coordinator.

**Test.** `tests/cli/test_people_secrets.py`, `test_a_backup_takes_the_clusters_own_token`. It fails on e457525. The tester's
script now holds, with its trigger and without.

**Cost.** None: the manual said so already.
