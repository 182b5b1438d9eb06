# `reco | tee out | head` committed a file that was cut off

**Found** by a model tester. The manual listed it as a caveat.

**Cause.** A stage that lost its reader was excused for all that it left undone.

**Fix.** At the `PIPE`, the tracer lists what the process, and each that runs it, has open for writing: files, named pipes and `>(...)`. A stage that opened any of those itself is not excused, and the failure names the file.

**Test.** `test_a_failure_names_the_file_that_a_lost_reader_has_cut_off`, and seven broken and six sound scripts in `tests/worker/test_roles.py`.

**Not chosen.** Counting only the output folder, since `tee t | head; mv t {output}` would pass. Counting every open file, since `zcat x 2> log | head` and an inherited `exec 3> list` are sound.

**Cost.** A program that keeps its own log open before `| head` needs `may_fail`. A loop that is ended before it opens its next file is still excused.
