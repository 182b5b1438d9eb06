# A lost reader excuses only a stage that wrote to nothing else

**Replaced** by [a list of plain filters](cut-outputs.md).

**Problem.** `zcat x | head` must commit, and `reco | tee out | head` must not. The rule looked at the descriptors that a stage had open when its reader left, and model testers got round it three times:
by an inherited descriptor, by a pipe to the stage's own `gzip`, and by a loop, or a `tar xv`, that was between two files. One look cannot see what a process has done.

| rule | outcome |
| --- | --- |
| No excuse | `zcat x \| head` fails, which the manual promises |
| None for a shell, or for a stage with children | Not built. `zgrep`, `ldd`, `conda` and `echo` before a bar are all shells, and `tar xv` is none |
| Only programs known by name | Not built. Users' own programs would fail, and `sed`, `sort` and `awk` can write files |
| Drain the pipe, so that the stage runs to its end | Not built. `yes \| head` and `tail -f \| grep -m1` would never end |
| The kernel's count of dirtied pages | Not built. It is 0 on a tmpfs, and includes logs of errors and Python's caches |
| Any file of the task that changed meanwhile | Not built. It cannot tell the stage's files from its reader's |
| **Follow how each process comes by a file** | 13 new broken scripts fail, and all sound ones commit, 10 new ones among them |

**The rule** is in `worker/writes.py`. A process can name a file in a call, inherit it, or make it its output. Each use is noted for it and its ancestors.
When a stage that lost its reader ends, any such file that has changed and has bytes takes the excuse away. So does one that was open at the loss, or that a surviving child opens later.
Named files count only in the task's folders, since programs keep caches elsewhere.

**Wrong guesses.** That a reader takes its output after its writer is born: in `{ yes | cat; } | head >&3` it may do so before. That an inherited file is written only on purpose: `BASH_XTRACEFD` writes to one from each stage.

**What cannot be fixed.** Take two programs that print without end, of which one would write a file afterwards. Up to the `PIPE` they make the same calls, and then both are dead.
No observer can excuse one and not the other. `required_outputs` tells them apart.

**Cost.** A stage that finishes a file and then prints to `head` fails, since it looks like `tar xv`. Each opening for writing, move, link and redirection of the output is one more stop.
So is each exit, for [another fix](bugs/full-scratch-by-tmpfile-commits-cut.md).
CPU-ms by `bench/alternatives/tracing.py`, in turn, at a load of 65 on 32 cores. They include all fixes since 0.4.0.

| command, traced | 0.4.0 | with all processes watched |
| --- | --- | --- |
| `true` | 1.1, 1.9, 1.7 | 1.7, 2.3, 1.4 |
| three stages | 8.2, 9.5, 8.7 | 9.0, 10.7, 9.6 |
| 100 programs | 122, 175, 175 | 187, 199, 191 |
| 2,000 redirections | 16, 20, 16 | **212, 124, 180** |
| making and removing 1,000 files | 286, 248, 222 | 394, 402, 528 |

**Watching only those that can lose a reader.** That table's tenfold cost was a regression. A filter cannot choose among processes, but a process can add one.
So `worker/watching.py` has each process that prints to a pipe, or is born with a new one, install the costly rules itself. After a `mkfifo`, every child of a shell does.
That filter also names the files that the process inherited, so its writes to them are seen and not inferred. Traced CPU-ms, in turn, at a load of 100:

| under Bash | 0.4.0 | all watched | only those |
| --- | --- | --- | --- |
| 2,000 times `echo >> f` | 30, 30, 37 | 452, 399, 434 | 29, 30, 33 |
| 200 times `x=$(echo)` | 328, 352, 330 | 414, 478, 398 | **576, 582, 556** |
| 100 times `echo \| cat` | 450, 418, 466 | 498, 532, 538 | 550, 532, 626 |

A quicker path through the tracer was tried first. Even one that did nothing at such a stop took 257 ms for the first row.
A loop that is itself before a bar still pays for each redirection, since its files are what the rule is about. A `$(...)` cannot be told from a stage at its birth, and pays for the filter.
A traced command now always has `no_new_privs`, as it already had unless its worker was root and hid no secrets.

**A hazard, found by reading.** To read a path from a page that is not yet in memory, the tracer would wait for a container's FUSE server, which may be waiting for the tracer. Such a path is read after the call.
