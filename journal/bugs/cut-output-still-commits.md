# A cut-off input committed through `<(...)`, and behind `bash -Eeuc`

**Found** by a model tester, on real processes. Both committed half of the lines of a cut-off archive.

**Cause.** The search for `-c` knew no capitals. Bash reaps a substitution and drops its status, even with
`pipefail`.

**Fix.** [The tracer's rule for pipelines](r13-pipeline-commits-cut-output.md) covers both. It knows a `<(...)` by the high number to which
Bash moves the pipe's reading end, and `pipefail` does not excuse one.

**Test.** `tests/worker/test_pipelines.py`, `test_pipefail_does_not_excuse_what_it_does_not_cover`. It fails without the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** A script that collects the status itself, with `wait $!`, and goes on after a failure, must say `|| true` within the substitution.

**On the way.** The first attempt found no sound rule, since `zcat` of a cut file and `grep` with no match both have a pipe and exit with 1. They
differ in their names, and in whether they have written anything.
