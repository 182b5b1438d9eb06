# The checkers had gained excuses after failing runs

A model found them in the project's history. Another, which wrote none of the checks, judged each against [the promises](../../docs/concepts/promises.md), and took out those that no promise makes.
One had hidden a bug: [notices that repeat after a restore](restored-notices-unmarked.md). One had hidden a further harm of a known issue (the first row of the second table).

*Promised* means that a promise or its assumptions say so. *Blind* means that the check cannot see it, and its manual says so. Those were not narrowed.

## Seeded trials

| rule | excuse | verdict |
|---|---|---|
| early delete | any copy on a written-off node | **Removed.** A write-off now covers only deletes that were ordered before it, of copies that the leader does not count on |
| early delete | a delete that the log has written off | Promised, in those words |
| early delete | a partial copy, a destroyed node, a corrected file's old content | Promised |
| early delete | a spare, judged as its delete is sent | Promised. The loss of the other copy during the unlink has its own test, in `core/buffer/test_copies_last.py` |
| early delete | a returned copy of a file that is read with others | Promised only if it leaves no way to finish, so the excuse is wider. It is a known issue, and `test_last_copies.py` pins which copies go |
| early delete | queued or unanswered campaigns, and tasks whose `retry` is unanswered | Promised: claims begin with the answer, or the start. The queue is a known issue |
| winner collected | an output that had ever lost a copy might go down to one | **Removed.** The core collects no winner's spare |
| outputs not repaired | an output that had ever been without a copy | **Narrowed** to those with none at the end, which must be reported lost |
| commit without an output | faults took both copies before the commit | Promised: two disks are past the assumptions |
| winner collected | dropped, deleted and intermediate outputs | Promised. `false delivery`, `deleted unasked` and `removed unread` judge each before it is let go |
| never read | a cancelled step, an abandoned task | Promised: the owner's decision |
| recalled twice | a node silent for 10 s, a failed read, a sent delete, an old disk | Promised. The 1.5 s under a new leader is a known issue |
| space credited twice | a share that has shrunk, an old disk | Promised: the node enforces its share |
| false refusal | off for good after any drain, destroyed node or limit | **Narrowed.** It is judged against the least that the buffer has been. With no excuse at all 7 of 400 seeds failed. The one that was traced was refused against an operator's limit |
| false refusal | a gap of one largest file on each node | In the manual: a refusal allows for the worst placement |
| held without cause | two starts that did not fail | **Narrowed** to the manual's five |
| slow release | the clock began again whenever the node had no leader | **Removed.** It only stands still, as promised |
| gridlock | 50,000 s, after every hold is undone | Kept. The slowest straggler takes half of that, and holds are their owners' to undo |
| slow to avoid, slow alarm | not within 30 s of another fault, nor in bad weather | Promised for a single fault. A shorter time was not tried |
| a failover repeats nothing | campaigns that step aside; reads only with one campaign | Promised: stepping aside withdraws claims, and a later campaign may read a released file again. It also runs with none stepping aside |
| a restore | not played | Blind. See the next table |

## The black-box checker

| check | excuse | verdict |
|---|---|---|
| `restores` | the backup was taken only once productions had ended | **Removed.** `restores_productions` and the part `backup` are new. At first it broke 88 times: outputs that a forgotten redo had superseded stand again, a known issue, and also count as delivered though that redo replaced their files. It holds once the redo is given again, as the manual says, so the check does that |
| `notifies` | every notice after a restore | **Removed**, and it broke. A campaign may end once more only if it had not ended by the backup |
| `frees_outputs` | every production had `discard_unread` | **Removed.** Two in three have the default, and must keep an output with an unread file |
| the suite's run | `catches_up` might break | **Removed** |
| the suite's run | `resumes` and `goes_on` might break by any amount | **Narrowed** to 15 s and 20 s. The promised 5 s assume CPU to spare, which the suite does not leave. The lab holds them to 5 s and 10 s |
| `claims`, `stops_without_majority` | lost disks; a copy torn by a power cut; 0.1 s; the first second of an outage | Promised, or blind. Rehearsals order deletes by the log |
| `no_rereads`, `no_repeats` | any fault of a node that was concerned; stragglers | Wider than promised for brief faults. `in_time` and the trials judge those |
| `removal` | time with the node or a majority away | Promised |
| `removal`, `no_rereads` | a production's files until its last commit | Blind |
| `resumes`, `goes_on` | only with over 50 tasks free to run; several faults at once | Promised: tasks with an input on an absent node wait |
| `readable`, `complete` | two nodes down; 503 and 404 | Promised. Stale answers are judged by `never_backwards` |
| `spares_retries`, `delays_only_the_linked`, `streams` | a run with no end; a slowdown to an eighth; 75% | Blind |
| `in_time` | resting drives; commits timed by the leader; either copy on a struck node; cancelled runs; slow faults with no alarm | Kept, and not run again: its times mean nothing on an overloaded machine |
| `delivers` | drafts after a lost disk; a look that spans a redo; unfinished uploads | Blind. `storage/export/test_s3.py` looks for uploads |
| all | nothing to judge counts as kept; 20 ms between samples; what is "not checked here" | Blind. The suite's doctored records need something of each kind |

## Other tests

| test | excuse | verdict |
|---|---|---|
| `rehearsal/test_run.py` | any task might commit "without its input on disk" | **Narrowed.** The referee judges again with each returned copy's second stay added, and must find none |
| `.ci/run` | tests skipped in silence without their tools | **Removed** under `CI`: a missing tool or C module fails the run. `make test` names every skip. Those for the kernel or processor remain |
| `cli/test_plan.py`, `core/plan/test_allotments.py` | eased bounds | Both are back at their first values |
| a few small rewrites of tests | exact forecasts to 1%, one read's time for all, `reads_once=False` with a standby | Not examined |

## The runs

All ran on a 32-core machine with a load of 60 to 150, so they are few. A rare failure of a stricter rule may be left to find.

| what | result |
|---|---|
| 600 fresh seeds with faults aimed at the removed excuses | none failed, but for the 7 refusals above, which had no excuse at all |
| fresh seeds with the final rules: 120 plain, 60 with `--changing`, 30 with `--steps` | One gridlock, with steps. It was the harness: a step now waits for what a cancelled redo has left, and the trial's owner did not give the redo that `why` names. Now it does, and the seed passes |
| the part `backup`, seeds 2 and 3 | every check kept. Neither removed an intermediate output after its backup, so `--missing-inputs` has not been shown there. `everything` was not run |
| the suite's run of the checker, twice | passed. In one more run the longest silence in the leader's fault was 1.2 s |
