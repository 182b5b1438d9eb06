# `failures` named only the latest 100 bad files

Left by an earlier fix, and shown by a model in a test.

**Cause.** Bad files shared the bound of hosts and causes, where the latest are enough. But each bad file is for its owner to mend.

**Fix.** A campaign keeps 10,000. Past that the earliest hundred are counted together, so that the search for them is not made for each record.

**Test.** `tests/coordinator/test_checkpoints.py`.

**Cost.** Some megabytes in each checkpoint, for a campaign with that many. A bound stays, since these facts are written whole. The manifest lists every held task.
