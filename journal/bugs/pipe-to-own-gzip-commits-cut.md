# A stage that wrote through its own pipe was excused before `| head`

**Ended.** A stage's files are no longer watched: [only a plain filter may lose its reader](../cut-outputs.md).

Found by a model tester, on real processes.

**How it showed.** `awk '{ print | "gzip > out"; print }' | head` committed a cut file.

**Cause.** Only the files that were open at the `PIPE` counted, and `gzip` might not have started by then.

**Fix.** [One rule](../lost-readers.md) for all that a stage and its descendants write, before or after.

**Test.** The broken scripts with `head` in `tests/worker/test_roles.py`.

**Cost, and what else was considered.** That entry has both.
