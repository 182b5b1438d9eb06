# A failed process is harmless only if every task has it

The learned list of this entry has been deleted: now [only an owner excuses a failed process](owners-excuses.md).

**Problem.** A script or a program can drop a failed process's status, and the task then commits a cut output. 0.5.0 caught stages and jobs, and left the rest to the script.
It had 24 known cases that committed: `zcat cut > x && cksum x`, `echo "$(zcat cut)"`, `main || exit`, a dropped `Popen`, tcsh, a sourced `set +e`, a caught crash, and stages before `| head`.
These are not only users' mistakes. Real `EIO`, `ENOMEM`, `ENOSPC` and `EMFILE` under eight forms of script committed a cut output in 24 of 32 runs.

Each patch had guessed from syntax or from a stage's files, and each guess bred further bugs: [lost readers](lost-readers.md) alone have over ten entries.
Every faulty line has a sound twin with the same text, processes and statuses. So one run of one task cannot tell them apart.

**Decision.** Use what one run lacks: other runs. Set-up code fails in the same way in every task, and a bad input or a bad machine does not.

1. An attempt fails if its command, a stage or a job fails, a signal comes from outside, the scratch fills or loses a write, or a process crashes, even if it catches the fault.
2. It also fails if any process fails more often than is usual for its revision, whoever receives the status.
3. The excuses are `may_fail`, an end that the command itself orders, a plain filter's broken pipe, and Java's own faults.

## The rules that were compared

A prototype on 0.5.0 recorded every process of 333 scripts, and each rule judged those records. A run on a sound input stood for the usual list.
The 24 tools include conda, ROOT, Lmod, Java, make and git. Another 64 scripts needed a `may_fail` line before, and still do.

| rule | broken that commit, of 139 | open that commit, of 24 | harmless that fail, of 82 | tools that fail, of 24 | lines |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0 | 23 | 3 | 0 | 1,581 |
| `pipefail`, and signals | 51 | 21 | 37 | 4 | about 800 |
| 0.5.0, and ShellCheck at submit | 0 | 17 | 8 | 2 | about 1,600 |
| 0.5.0, and tree-sitter at submit | 0 | 19 | 6 | 1 | about 1,610 |
| every process must succeed | 2 | 3 | 52 | 11 | about 800 |
| every process that wrote a byte must | 16 | 6 | 38 | 6 | about 810 |
| 0.5.0, and sentence 2 | 0 | 8 | 3 | 0 | about 1,680 |
| **all three sentences** | 2 | 4 | 27 | 1 | about 1,200 |

So sentence 2 by itself ends 15 of the open cases, and all 24 of the real faults. The other changes end the caught crash and three cases of `| head`, and shorten the code.
Their cost is loud: a loop or a Python program before `head` needs the line that its failure prints. In the two broken scripts that now commit, `yes` stands for a writer, and no file loses a byte.
The usual list alone lets 77 of the 139 commit, since a stage that fails in every task is usual. So the roles and the guards of `protocol/shell.py` stay.

Of 21 tools, 11 had failed processes, and each had the same ones on two inputs. The table does not count harmless failures that only some tasks have.

Two rules were rejected by reasoning. To commit once a second host agrees fails, since a cut input and a site-wide outage both repeat. A `check` command protects only those who write one.

## How the list is learned

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who judges? | The leader. A result carries its counts, and the end of its log if it has any | The worker, with the list in its `Payload`. The first results need the leader's judgement anyway, so the rule would exist twice |
| What becomes of an early result? | It stays on its worker, with no slot. The leader later asks for it again, as for a stale receipt | To hand it back. With 20,000 slots, the whole first wave would run twice |
| Is a waiting result a success? | Not until it is judged | To count it. A bad host is quick, and would become the campaign's best proven one |
| What is durable? | Each change of the samples | Only the final list. A failover would then forget a second run, and a pilot that leaves would take its sample along |
| How does an only task run twice? | Its first result is refused, and the second commits | A duplicate beside the waiting result. It costs the same, but a duplicate that keeps failing is never charged while its twin is in the books |
| What if no further task or host comes? | After a bounded wait the list comes into force, from at least two attempts. Later samples still lower it | To wait for ever. A waiting result keeps its claims, and the buffer may hold only one task. To fix the early list for good would let the first pilot of a pool teach its own faults |
| What does a redo use? | Its family's list for that revision, which its own samples lower | A new list: a redo of one cut input would agree with itself. The old list unchanged: one that an outage had taught could not be mended |
| Which calls of a function are samples? | Each process's first. A shepherd ends its first two such processes if a process failed in them | All calls. A later call lacks the imports' failures, so the list would be empty, and every new process would fail for ever |

**A wrong guess.** The wait for a second task first ended when the campaign had no room for more files. A test with two large files then committed the cut one: the second file was on order, and so counted against that room.
Now the wait goes on while tape is reading at all, or the campaign has room, for up to an hour. If tape is idle and the campaign has no room, the wait ends after 15 s.

**A bug that a real cluster found.** The 32 faults ran as 32 campaigns on one bad host and one good one, and all coordinators were killed after 4 s. Two lists came from the bad host alone.
The first version asked each other host once, and counted only hosts that were connected and usable. A good host that was slow to return, or whose waiting attempt was taken back, was so written off.
Now a host counts until its worker expires, a new leader waits out the workers' grace, and only an attempt that has started counts as a try.

The wait for a busy second host was first five minutes, for the sake of small requests. But a bad host is idle just because it is bad, while good ones run long tasks. It is now an hour.

**A hang that reading found.** A worker offers 4 MiB of results at a time. Two waiting results with long lists of files would have kept the third from being offered. The verdict `waiting` frees that allowance.
A worker also starts nothing once it keeps 1,000 results, so one campaign's wait could have stopped it for all. A host with 64 waiting results is now barred from that campaign until the list is known.

### The list only shrinks

A second model tester got [cut outputs to commit in two ways](bugs/usual-list-learns-from-cut-inputs.md), since a list was learned from a few tasks that need not be typical.
Now every sample lowers the list, however late, and a new revision starts from the last one's list. That entry has the options and the cost.

## Where the code departs from the prototype

- **The filters and Java are excused beside `may_fail`, and not in its default.** 0.5.0 told owners to write the whole list, as in `["grep:1", "diff:1", "cmp:1", "ls:2"]`. With a new default, each such file would have lost `zcat x | head`.
  No stored campaign has to be converted, and the printed line stays short.
- **Java is excused only for a fault that it catches.** `java:SEGV` would also have excused a stage that dies of one, which 0.5.0 caught.
- **A subshell that passes on an excused status is excused.** Otherwise `x=$(grep a f) || true` would need `bash:1`, which excuses every loop that is a stage.

## Cost

`bench/task_cpu.py` gives the CPU time of a worker and its command together, in ms a task. Each cell has three runs of 200 tasks, taken in turn on a shared 32-core VM under a load of about 35.

| task | 0.5.0 | now |
| --- | --- | --- |
| one program | 6.0, 6.8, 6.2 | 6.8, 6.1, 5.9 |
| a pipeline of three | 22.3, 22.9, 22.5 | 22.5, 21.4, 21.0 |
| a script with two handled failures | 24.8, 24.5, 24.7 | 24.7, 24.3, 24.3 |
| 100 redirections in a stage | 76.9, 70.5, 55.5 | 18.5, 15.8, 17.7 |

Counting costs nothing that shows. The last row gains from the deleted watch on a stage's files.
A first version also looked at the output of the command's own process, and one program then cost 6.3 to 6.9 ms against 6.1 to 6.2.

The leader's part is one record for each revision with no usual failure, and a few for any other. A one-task campaign with a failed process takes twice as long, as does a two-task campaign whose tasks ran on one of several hosts.

On a real cluster the 32 faults ran as 32 campaigns of four tasks, on one host that had the fault and one that did not, with all coordinators killed once. All 128 tasks committed whole outputs, and each list was right.
About 50 seeds of the random fault trials also ran with a failed process in every result, and each finished with no broken promise.

## What a tester found

A model that had not written the rule wrote 30 sound scripts after it had read the manual, and before it had read the code or the tests.
They use conda, micromamba, a venv, Lmod, ROOT, CDO and NCO, GNU parallel, Java, make, git, tcsh, tar, awk and Python.
Each ran as a campaign of 12 tasks on a real cluster with two hosts. The inputs had 40 to 60,000 rows, and a third of them had no flagged row.

| scripts, of 30 | 0.5.0, one run | now, two runs |
| --- | --- | --- |
| no attempt fails | 29 | 22 |
| some attempts fail by a race, and use retries | 1 | 2 |
| tasks are held until a `may_fail` line is added | 0 | 6 |

| script | entry | tasks that need it |
| --- | --- | --- |
| `awk ... \| head -3` | `awk:PIPE` | 7 of 12 |
| `tar -tzf sandbox \| head -1` | `tar:PIPE` | 12 |
| `cp *.log {output} \|\| true` | `cp:1` | 4 |
| `zcat \| grep -c` under Python's `shell=True` | `sh:1` | 4 |
| a loop that tries a download again | its program's status | 3 |
| `if zgrep -q` | `zgrep:1`, `gzip:2` | 7 |
| `ncdump -h \| grep -q` | `ncdump:PIPE` | none: 2 and 4 attempts failed |
| a monitor loop whose `sleep` is killed first | `bash:143` | at random, as on 0.5.0, where it held one task |

Each printed line worked. `zgrep` took two rounds, since its two failures come in different tasks. Nine scripts had a usual list, of one to three entries, and conda and micromamba had none.
So the contract costs one sound script in five a line. That is its price, and no excuse was added: each would also cover a faulty twin.

**`echo "$text" | head` stays as it is.** Bash writes each line by itself, so a reader can leave before the last. Under a load of about 70, 2 of 200 tasks had a failed attempt with 300 lines before `head -3`.
Six other forms of `echo` and `printf`, with 1 to 5,000 lines, had none in 1,200. `git log | head -1` had 11 in 200. No task was held.
Such a stage has the same processes and statuses as `{ echo "$text"; echo a > out; } | head`, which loses a file.

**What held.** No cut output committed, and nothing hung, in these scenes on real processes: one, two and nine tasks on one slot and on two hosts; a quick bad host beside a slow good one;
a failover, a restore, a restarted storage node and `amend` while results waited; a worker that was ended, drained or killed with results; redo, steps, `function` and `map`; an open campaign; a buffer of two files; and an upgrade from 0.5.0 in mid-campaign.
600 tasks took 9 s with a failing probe, and 9 s without. A one-task campaign with a cut input committed, as the next section says.

**Three faults were found, and mended.**

1. [A bad host that was alone at the start](bugs/lone-bad-host-commits-in-silence.md) committed 7 cut outputs of 30, and `wait` exited with 0.
2. A one-task request waited the whole hour in a full pool if it declared `cores`. The leader looked for a worker with free cores once a second, and the production took them within the step.
   Without `cores`, the second run queued on one worker. Now the first host is barred until the dispatcher has given the campaign the next slot elsewhere, ahead of others.
3. A `may_fail` that excused the whole list did not free the waiting results. It does now, and `why` prints that command.

The table has the seconds until a request of one 1 s task ends. The simulated pool has 20 hosts of two slots, and is full of tasks of 10 to 30 minutes.

| request | no failed process | a failing probe, before | now |
| --- | --- | --- | --- |
| with `cores` | 21 | 3,639 | 22 |
| without, of another owner | 341 | 907 | 445 |
| without, of the production's owner | 687 | 1,461 | 1,120 |

If the first host is idle and every other runs a long task, the wait still lasts up to an hour. An idle host may be idle because it is bad.

## What no rule can decide

Each proof is a pair of tasks, one faulty and one sound, that give a worker the same observations. A rule sees only observations, so it treats both alike.

1. **A failure that every task has.** `cat {input} extra && echo` is faulty if `extra` must exist, and sound if it is optional. The text, the calls, the statuses and the bytes are the same.
   Only the owner knows, and so `status` shows the list. A one-task campaign with a cut input is the same case. So is a fault that takes the place of a usual failure, in the same program and with the same status.
   A second reading found this proof sound. A rule could still refuse both twins for some programs, say by never learning a failure of `gzip`. That list would be a guess, and would fail `zcat x || cat x`, so it was not added.
2. **An error after which no process fails.** A sourced `echo "rate $((n / seconds))" >&2` divides by zero in a quick task, whose output is whole. A sourced `echo $((08)) > out` loses a line.
   Bash drops one command in both, before that has made any call which could show what it was for. A builtin that fails under a sourced `set +e` is alike.
   [What was tried](bugs/sourced-file-goes-on-after-error.md) in Bash itself gave other wrong results.
   This proof claimed too much. [A breakpoint](skipped-commands.md) shows that Bash skips a command, so both twins can be refused, as they are in a script's own lines. They now are. The limit stands for a builtin.
3. **A program that gets an error, ignores it and exits with 0.** Only a stop at each system call would show the error. A probe for an optional file makes the same call, and gets the same error.
4. **A filter with other work.** `sed 'w all' | head` cuts `all`, which matters only if `all` is a result and no scratch copy. [Watching its files](lost-readers.md) failed sound scripts, and still let three cut ones commit.

So "no fault commits" holds for faults that end a process, or that the worker itself sees.

## Tests

`tests/worker/test_real_faults.py` has the 32 faults, and `test_bash_rules.py` the open cases with their twins. `tests/core/tasks/test_usual_failures.py` has the learning, and `tests/cli/test_usual_failures.py` a real cluster.
`tests/worker/test_everyday_scripts.py` has 23 of the tester's scripts. Six others need more software, and the monitor loop has a race of its own.

Commit `bd6a3b5d` has the deleted design: `worker/writes.py`, `watching.py` and `root_prompt.py`.
