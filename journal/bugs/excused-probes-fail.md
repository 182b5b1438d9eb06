# Probes that the manual excuses failed within a subshell, Make or zsh

**Found** by a model tester: `x=$( (cd /; git describe 2>&1 | head -1) )`, the same in Make's `$(shell ...)`, `<(ls *.x 2>/dev/null | sort)` under `pipefail`, and `false | wc -l` in zsh.

**Cause.** Only a stage's parent was asked whether it was a `$(...)`. Under `pipefail`, stages were not recorded, so a subshell that passed one's status on had no excuse. And zsh writes a few bytes in each child.

**Fix.** All enclosing subshells are asked, and a shell whose output a program reads counts as a `$(...)`. Stages are always recorded. A program's bytes are counted from its exec.

**Test.** The sound scripts of `tests/worker/test_pipelines.py`, which failed before the fix. The suite has no zsh: the lists were run once under 5.9, and pass.

**Rerun.** The script holds, with zsh too, and so does its control.

**Cost.** `prog 2>&1 | tee log` is excused in a shell whose output Python captures, if `prog` fails within its first KiB, as it is in a `$(...)`.
