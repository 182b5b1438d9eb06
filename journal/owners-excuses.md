# Only an owner excuses a failed process

**Problem.** [The list of usual failures](cut-outputs.md) let a result commit if its processes had failed no more often than in the revision's first tasks. Model testers found 15 bugs in it.
It was learned for each campaign, revision and function's process, from as few as two runs. Each of those scopes could learn a real fault: a lone task, a last round, a remainder, a bad first host.
Each patch against that (lists that only shrink, noted refusals, doubts) then failed or hung sound campaigns. [The entry for these bugs](bugs/learned-list-learns-faults.md) names them.

**Decision.** The worker fails an attempt in which any process fails, unless the command itself ended that process or `may_fail` lists it. The leader has no part in the rule.
This deletes about 500 lines of the core, the verdict `waiting`, three waits, and the renewals of a function's process. Commit `81d249f5` has the deleted design.

| option | why not |
| --- | --- |
| Keep one list for the site, by a hash of the command, image and sent files | A command's first run still learns from its own inputs, and a new release starts again. It was not built |
| Hold a task until its list has three tasks | Three cut inputs, or one bad host, still teach a fault. It was not built |
| Turn stored lists into `may_fail` at the upgrade | Nobody chose them, and some hold real faults. `status` still shows them, as a hint |

## What keeps the price low

- **One line covers the attempt.** It has every failed process, whatever its role. It leaves out a subshell that only passes on a listed child's status, since `bash:1` would excuse far too much.
- **The line has counts,** as in `which:1x2`, so that a probe's excuse does not hide a real failure of the same program. Stages and jobs get no count, since they often fail by a race.
  If the count differs between tasks, the first line may be too low. The message says that an entry may go without one.
- **A function's import counts for each call.** The process says when its import is over, and gets its first request only then. So `python3:1x1` is used up by the import's probe in every call.
- **One `amend` is enough.** The breaker stops a large campaign after eight tasks in a row, or after its first wave. It then only probes, and uses no retry. A campaign of under eight tasks cannot trip it, so its tasks use their retries and are held.
  An amendment that excuses more therefore runs all held tasks again, with all their retries. The catalog does not know why each is held, so a truly bad input runs again too.
- **`map` prints the line as an argument,** since it cancels a campaign in which nothing works.

## The price

The 23 of the tester's 30 scripts that are in `tests/worker/everyday` ran on three inputs each, with an empty `may_fail`.

| scripts that need a line | of the 23, measured | of the 30 |
| --- | --- | --- |
| with the learned list | 6 | 6 |
| now | 11 | 14 |
| if `grep -q` and `grep -c` needed one too | 13 | at least 16 |

The other seven were not kept, so the last column is derived: nine of the 30 had a list, six of those are among the 23, and none of the seven needed a line before.
The five new ones among the 23 are `git_provenance`, `job_banner`, `make_and_run`, `pick_compressor` and `site_setup`. Each fails in the same way on every input, so its first line is enough.

## Wrong guesses

- **The worker's own wrapper had been learned too.** Apptainer runs `squashfuse_ll` twice to see what it can do, and that exits with 2. Every task in a `.sif` image then failed.
  A status that goes to the Apptainer which the worker has started now counts for nothing. The command's own status still does.
- **A full scratch became the task's fault.** `cat > file; true` on a full disk has a failed process, and that was judged first. The disk now is, so the attempt still uses no retry.
- **An empty default for `may_fail` looked cheap,** at two more scripts of 23. But ten of the testers' other payloads, and five of the tests', use `grep -q` or `grep -c`.
  In those forms the status or the count is the whole result, so nothing can be missing. [They are excused by their options](bugs/grep-that-matters-is-excused.md), and every other `grep` is not.

## What is left

- A fault that takes the place of an excused failure commits, if it has the same program and status. That is now the owner's choice.
- Safety no longer depends on telling a stage from a job or a child. `worker/roles.py` now only words messages, chooses counts, and stops a command that waits for a dead job. Much of it could go.
- The core has no state for this rule, so the seeded trials have no invariant for it. `tests/worker/test_real_faults.py` checks it on real processes, with 32 real faults.

## Stored data

`UsualChanged` still replays, and still puts the earlier outputs in doubt. `FailuresRefused` is read and ignored. `tests/formats/doubtful-4.zip` is a cluster of format 4 with doubts in a checkpoint and in its log.
