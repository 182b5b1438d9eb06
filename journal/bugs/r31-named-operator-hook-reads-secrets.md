# A named operator could read the cluster's secrets through a command hook

A model tester found it on real processes. It was a known issue. The hook went on after the token was revoked.

**Cause.** A hook's command runs as the coordinator, in the cluster's folder.

**Fix.** Only the cluster's own operator token may add one.

**Test.** `tests/cli/test_people_secrets.py`, `test_only_the_clusters_own_token_adds_a_command_hook`. It fails on e457525. The
tester's script now holds, with its trigger and without.

**Cost.** Named operators lose a right that the manual gave them. Command hooks from an earlier release go on, so look
through `notify list` after the upgrade.

**On the way.** Covering `secrets/`, as for payloads, would leave the log, with other hooks' addresses, and the
coordinator's files open to it.
