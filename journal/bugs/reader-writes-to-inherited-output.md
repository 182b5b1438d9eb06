# `exec 3>{output}/a; yes | prog` failed, and a stage that wrote to another inherited file was excused

**Ended.** A stage's files are no longer watched: [only a plain filter may lose its reader](../cut-outputs.md).

Found by a model tester, on real processes.

**How it showed.** `prog` wrote straight to 3 and left, and `yes` was blamed for the file. 0.4.0 commits that. With the roles swapped, and a file outside the output or `head >&3`, a cut file committed.

**Cause.** The tracer saw that a stage had inherited a file and that the file had changed, but not who wrote to it.

**Fix.** A stage's [own filter](../lost-readers.md) shows its writes to just those descriptors.

**Test.** The scripts with `WRITES_TO_3`, and the sound one with `os.read(0, 1)`, in `tests/worker/test_roles.py`.

**Cost, and what else was considered.** A stop for each such write. Off x86-64 and for 32 bits the inference stays. Not built: comparing the reader's count of written bytes with the file's growth, which its other files confound, and stepping through all its calls, which would slow every such pipeline.
