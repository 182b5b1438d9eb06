# A failure before `&&` does not end a script

**Ended** by [the usual list and its two companion rules](../cut-outputs.md). The rest of this entry describes 0.5.0.

**Found** by a model tester. `xz -dc cut > hits && sha256sum hits`, with a line after it, commits.

**Cause.** Bash takes the left side for a question, and runs no `ERR` trap.

**Tried.** A `DEBUG` trap that looks at the last status caught it, and failed seven of seven sound lines, such as `[ -f x ] && ls` and `cat absent || true`.
A parser would spare the second kind, but not `which tool && ...`, `ls *.root && ...` or `gzip -t f && ...`. Those have the same syntax, processes and statuses as the broken line, so no rule on these can tell them apart.

**Tried next: what the tracer knows of the failed process.** Five faulty commands and eleven sound ones were run, and their statuses and bytes noted. A rule would fail the attempt if the process had:

| | catches, of 5 | fails sound ones, of 11 |
| --- | --- | --- |
| any status but 0 | 5 | 11 |
| also printed | 5 | 8, such as `pgrep -c`, `expr` and `zgrep -c` |
| also complained on its standard error | 4, not `xz -qq` | 4: `sha256sum -c` twice, `ls *.root *.hist`, `cat n optional` |
| printed over 64 KiB, instead | 4, not a small file | 2: `zdiff`, `cat n optional` |
| both | 3 | 1 |

**Why no fix is possible.** The first line is faulty. The second is sound: its report of a damaged file is the whole result.

```sh
xz -dc cut.xz > {output}/a && touch {output}/ok
md5sum -c sums > {output}/a && touch {output}/ok
```

They parse alike. Each program reads its file to the end, writes to the output, complains once and exits with 1. Only the meaning of that 1 differs, and for a user's own program only its author knows it.
A refusal at submit would stop the sound one too, and 0.4.0 commits it.

**Test.** `tests/worker/test_bash_rules.py`, which is expected to fail.
