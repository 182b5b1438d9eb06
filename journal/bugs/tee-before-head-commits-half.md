# `reco | tee out | head` committed a file that was cut off

**Ended.** A stage's files are no longer watched: [only a plain filter may lose its reader](../cut-outputs.md).

**Found** by a model tester. The manual listed it as a caveat.

**Cause.** A stage that lost its reader was excused for all that it left undone.

**Fix.** At the `PIPE`, the tracer lists what the process, and each that runs it, has open for writing: files, named pipes and `>(...)`. A stage that opened any of those itself is not excused, and the failure names the file.

**Test.** `test_a_failure_names_the_file_that_a_lost_reader_has_cut_off`, and seven broken and six sound scripts in `tests/worker/test_roles.py`.

**Not chosen.** Counting only the output folder, since `tee t | head; mv t {output}` would pass. Counting every open file, since `zcat x 2> log | head` and an inherited `exec 3> list` are sound.

**Cost.** A program that keeps its own log open before `| head` needs `may_fail`. A loop that is ended before it opens its next file is still excused.

**A second model tester** found three sound scripts that this failed: `f 2>err | head` while the shell had put its errors aside, `( flock 9; zcat x ) 9>lock | head`, and a `SELECT` on a database with a write-ahead log.
A shell's saved descriptors, and files that are held for a lock, now do not count. `tar czvf out | head` still committed, so the output of a filter that the program feeds now does. All four are in `tests/worker/test_roles.py`, with `awk` for `tar`.

**Left.** `exec 3> out; LOOP | head`, where the loop writes to 3, commits. It has the same descriptors as the sound `exec 3> list; yes | head >&3`. It is expected to fail in `tests/worker/test_bash_rules.py`.
