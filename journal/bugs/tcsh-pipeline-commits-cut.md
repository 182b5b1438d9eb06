# A failed stage in a tcsh script commits

**Open.** Found by a model tester, on real processes. `zcat cut.gz | sort > OUT`, with a line after it, commits a cut output.

**Cause.** tcsh is not among the shells whose stages and jobs the tracer knows. It counts as any program that receives a status and ignores it.

**Tried.** With tcsh among them, three faulty scripts failed, and so did four of nine sound ones that commit today. Two of those handle the failure, by `if ($status)` and by `||`.
Unlike Bash, tcsh gives a failed stage's status to its script, so those are its usual forms. The tracer also took the stages for jobs, so its rules for pipes do not fit tcsh. It was not kept.

**Test.** `test_a_failed_stage_of_tcsh_fails_the_attempt`, which is expected to fail where tcsh is installed.
