# A cut-off output committed under `| tee`, or from a pipeline in a here-document

**Found** by a model tester, while attacking the fixes. e457525 has both.

**Cause.** Both came with [the narrower guards](unwaited-probe-fails-sound-payload.md). A helper was excused if its standard output *was* a pipe, which every process under `| tee log` inherits.
And the check for pipelines passed over every here-document, also one that a shell runs.

**Fix.** A helper is excused only if its pipe is another than the output that it was born with. [The tracer](r13-pipeline-commits-cut-output.md) sees a pipeline wherever it is written.

**Test.** `tests/worker/test_pipelines.py`: `test_a_helper_that_only_inherits_a_pipe_must_be_waited_for`, and the here-document among the broken scripts. Both fail without the fix.

**Rerun.** The script holds, since both attempts fail. So does its control.

**Cost.** One more look at `/proc` for each new process.
