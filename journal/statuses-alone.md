# A command is judged by statuses alone

**Extended** by [the usual list](cut-outputs.md), which also judges the statuses that a program receives.

**Problem.** The worker tried to tell whether a dropped status was *meant*. It searched scripts for `wait`, `pipefail` and `exit 1`, counted the bytes that a
process had written, and knew `xargs`, `timeout` and `head` by name. Each patch moved the error: ten known issues were left, in both directions, and a wrapper
that ended with `rc=$?; grep -c WARNING log; exit $rc` committed 400 of 1,000 bytes for every task.

**Decision.** Intent cannot be observed, so the owner states it. `worker/verdict.py` is the whole rule: one pure function of the ends that the tracer has recorded.
`worker/roles.py` says who is given each status.

## The rules that were tried

The scripts are the 61 broken and 86 harmless ones of the old `tests/worker/test_pipelines.py`, its expected failures included. The first four rows are from the design review, which counted 85 harmless ones.

| rule | broken that commit | harmless that need a line | other |
| --- | --- | --- | --- |
| 0.3.0 | 14 | 7 | no line could be given, but one that excused everything |
| `SHELLOPTS` with `pipefail` | 14, and 59 under dash | 45 | |
| any failed writer to a pipe | 2 | 61 | |
| every process must succeed | 0 | 76 | fails 5 of 25 stock tools, conda with `root-config`, and Lmod |
| **a shell's stages and jobs, and orphans** | **1** | **64** | every set-up below commits |

The one that commits is a Python program that starts `zcat | sort` itself, and reaps `zcat` without looking: its own decision. So are `a; b` and `echo "$(a)"`, which were never in the list.
Each of the 64 fails with a line, and commits with exactly that line, under dash and Bash (`tests/worker/test_roles.py`). That list was written to break the old guesses,
so it says little about how often real scripts need a line. The commonest shapes in it are a loop that ends on a false test, and `ls ... 2>/dev/null |`.

A stage is never excused by what it ran last, although that would have let `for f in *; do grep x $f; done | sort` through. It is exactly what let the wrapper above commit.

Orphans are counted although no shell is involved, since their status is given to the worker alone. Their three old excuses (a pipe of their own, no bytes written, an end before the command's) are gone.

## Real set-ups

Each ran under `bash -c` and as a `script`, as an ordinary user with the secrets hidden, with no setting. All commit.

| | what ran |
| --- | --- |
| conda | `conda.sh`, the shell hook, `activate`, `deactivate`, `run`, `list \| head` |
| ROOT 6.40, from conda-forge | `root-config`, a macro, `hadd`, `rootls`, PyROOT |
| Lmod 8.7 | `load`, `list`, `avail`, `spider`, `purge` |
| a venv | making one, `activate`, `pip list` |
| Apptainer | `exec` of a folder and of a SIF file, with `-C`, and with `--userns`. A broken pipeline inside the container fails |
| Make, Snakemake | `make -j4` with `gcc -pipe`, `$(shell ...)` and `-rm`; two rules on two cores |

ROOT's own `thisroot.sh` is in neither conda-forge's build, which has a stub, nor its makers' wheel. So a recent version was copied by hand from its published text, without its comments,
and given its folders as the build does. Sourced once and twice, with the real `root-config`, it commits as a `script` and under `bash -c`, with no setting. Its one failing stage is a `grep`.

## How strict a script is

The first plan was the usual `-euo pipefail`. Both of the others lost.

- `-u`: conda, Lmod and a venv passed, but `thisroot.sh` reads `$ROOTSYS` and a dozen more before they are set. Wrapping `source` in a function that lifts `-u` would change the scope of every `declare`.
- `pipefail`: it knows no excuses, so `zcat x | head` would fail with 141 and `may_fail` would do nothing. The tracer already judges each stage. It is set only where nothing is traced.

A script is stored as the command `["{script}", LINES]`, so revisions, `amend` and `redo` needed no change. Placeholders could have become quoted variables, which keeps odd names as they are.
But no one spelling works bare, in both kinds of quotes and in a nested `sh -c`, and choosing would mean reading the script. So names are percent-encoded, as they already were within `sh -c`, but for `+`, `=` and letters beyond ASCII:
encoded, a name of 43 Cyrillic letters was too long for a file.

## What a job looks like

From `strace` of Bash 5.2, dash and zsh. Each sets INT and QUIT to be ignored in a job, but:

| surprise | answer |
| --- | --- |
| Bash sets a handler for INT again if the job is a function | QUIT alone marks a subshell at its end |
| Bash's `( a ) &` restores both before it execs `a` | look also when the input becomes `/dev/null` |
| zsh makes a pipe for every fork, so each child looked like a `$(...)`, and no job was seen | a pipe does not rule out a job |
| within a job, both are ignored already | the input from `/dev/null` is then the mark. So Bash's `a < /dev/null` counts there too, which errs on the safe side |

BusyBox and mksh were then run once over the same scripts, and let no further broken one through. In mksh a `$(...)` passes for a `<(...)`, which errs on the safe side.

A child that still runs at its shell's next fork is a job whatever its marks. Bash and zsh proved to leave none in plain use, and [are now asked instead](bugs/unmarked-job.md).

## A lost reader

The old rule excused any death by PIPE. So `tee >(head -1) | sort` committed: `tee` died of the wrong pipe, and `sort` got half. Now, at each PIPE, the tracer asks whether the process's *output* has a reader, and the same for its
ancestors. That needs no decoding of `write`, `splice` or a raised signal, and it covers `xargs cat | head` and named pipes.

## Cost

CPU-ms of the shepherd and its command together: `python bench/alternatives/tracing.py`, against 0.3.0 and this, in turn, three times each. The table has the median and the range.
The machine's 32 cores were at a load of about 50, so trust only the ratios.

| command | untraced | traced, 0.3.0 | traced, now |
| --- | --- | --- | --- |
| `true` | 5.2 | 7.2 (7.2 to 7.5) | 6.3 (6.0 to 6.7) |
| three stages | 10.6 | 16.8 (16.4 to 16.9) | 15.4 (14.6 to 15.4) |
| 100 programs in turn | 118 | 273 (246 to 310) | 204 (201 to 211) |
| 2,000 redirections of errors | 18 | 304 (196 to 354) | 22 (22 to 22) |
| making and removing 1,000 files | 136 | 108 (104 to 132) | 384 (236 to 618) |

Exits, redirections of errors and `prctl` stop a process no more, and only the fields of `/proc/PID/status` that are needed are parsed; those were not timed apart. The stop at each removal is new, and is for
[lost writes](bugs/lost-temporary-writes.md), not for this rule. The rule still needs a stop at each fork (twice, by `ptrace`'s design), exec, signal, and change of standard input. The last could go, at the price of zsh's last stages and of jobs within jobs.

## What went

The reading of scripts, the counting of bytes, the watch without `ptrace` (`wait_watcher.py`, which missed trapped signals by design), and the excuse for dying with a parent, whose `KILL` cannot be told from the
kernel's for want of memory. Their tests went too: `test_wait_watcher.py`, `test_unwatched.py`, and those of tied helpers' orders of death. What they guarded is in `test_tracer.py`, and in
`test_pilot.py` for a machine that forbids `ptrace`.
