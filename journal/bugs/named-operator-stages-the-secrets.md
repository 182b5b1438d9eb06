# A named operator read the cluster's own token through a task

Found by a model tester, on real processes, with the script `rights/named-operator-stages-the-secrets.py`.

**How it showed.** After `init --archive .`, he added `/cluster/secrets/operator.token` to the inventory, copied it in a task, and fetched the output.

**Cause.** Only a scan knew of the cluster's folder. Reading checked `root` alone.

**Fix.** `own_files.include` is the one test for the cluster's own files, for reads and writes. `mounted.reading` asks it about the file that it has opened, so links do not help. It covers any node's data, any bundle's secrets, what `secrets/` links to, and the credentials for tape sites and endpoints.

**Test.** `tests/tape/test_commands.py`, `test_the_clusters_own_files_are_not_staged_from_under_the_root`, and `tests/test_own_files.py`.

**What failed, and wrong guesses.** The first draft gave the credentials' paths to the storage nodes only. But a small file, as a token is, passes through the gateway.

**Cost.** One `stat` for each folder above a file that is read from a mounted archive. It was not timed.
