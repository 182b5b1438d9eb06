# A cut-off output commits under `| tee`, or from a pipeline in a here-document

**Open.** A model tester found it while attacking the fixes, too late for one to be tried. e457525 has both.

**Cause.** Both came with [the narrower guards](bug-unwaited-probe-fails-sound-payload.md). A helper is excused if its standard output *was* a pipe, which every process under `| tee log` inherits, and not only if it wrote to one.
And the check for pipelines passes over every here-document, also one that a shell runs.
