# A loop that wrote through an inherited descriptor was excused before `| head`

**Ended.** A stage's files are no longer watched: [only a plain filter may lose its reader](../cut-outputs.md).

Found by a model tester, on real processes.

**How it showed.** `exec 3>out; LOOP | head` committed a cut file. So did a loop, or `tar xv`, that had yet to open its next file.

**Cause.** It has the same descriptors as the sound `yes | head >&3`.

**Fix.** The tracer [notes who uses each file](../lost-readers.md).

**Test.** The broken scripts with `exec 3>` or `for` in `tests/worker/test_roles.py`.

**Cost, and what else was considered.** That entry has both.
