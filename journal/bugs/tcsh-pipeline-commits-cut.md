# A failed stage in a tcsh script commits

**Ended** by [the usual list and its two companion rules](../cut-outputs.md). The rest of this entry describes 0.5.0.

Found by a model tester, on real processes. `zcat cut.gz | sort > OUT`, with a line after it, commits a cut output. So does a failed job, even under `tcsh -e`.

**Cause.** tcsh is not among the shells whose stages and jobs the tracer knows. It counts as any program that receives a status and ignores it.

**Tried.** With tcsh among them, three faulty scripts failed, and so did four of nine sound ones that commit today. Two of those handle the failure, by `if ($status)` and by `||`.
Unlike Bash, tcsh gives a failed stage's status to its script, so those are its usual forms. The tracer also took the stages for jobs, so its rules for pipes do not fit tcsh. It was not kept.

**Tried next.** Three rules were built, with stages told from jobs, and run under tcsh 6.24 on seven faulty scripts and eleven sound ones, which all commit today. None was kept.

| rule | catches, of 7 | fails sound ones, of 11 |
| --- | --- | --- |
| Stages and jobs count, as Bash's do | 6 | 6, such as `if ($status)` and `\|\|` |
| Only if the script's file has no `$status`, `$?`, `\|\|` or `&&` | 5, not one that checks another command | 4: `printenv ABSENT \| tr`, `pgrep x \| wc -l`, an optional file, and a check in a sourced file |
| tcsh is given `-e` | 6, not the job | 9, even `seq 900000 \| head -1` |

The first two also miss `zcat cut.gz > OUT`, after which tcsh goes on as `sh` does.

**Why no fix is possible.** `cat whole extra | sort > OUT` is faulty if `extra` must exist, and sound if it is optional. The text is the same, and 0.4.0, whose manual does not name tcsh among its shells, commits it.
Nor can the tracer see whether a script looks at the status: by `strace`, tcsh makes the same calls for `if ($status)` as for a test of another variable, apart from the timing of its waits.

**Test.** `test_a_failed_stage_of_tcsh_fails_the_attempt`, which is expected to fail where tcsh is installed. The test after it has the sound twins.
