# 5,758 early deletes that were a jump of the date

## The problem

Eight large changes had just landed side by side. On `f600984`, at a load above 50, the lab's `productions` part (seed 1) broke `claims` 5,758 times,
`no_rereads` 797, `decisions_hold` 60 and `resumes` 6. The record was not kept. `claims` is promise 1, so nothing else could be trusted until this was explained.

## The cause

The suspects were the new columns of staged copies, and a checker that no longer understood the product. Both guesses were wrong.

The first three checks have one thing in common: each compares a manifest's `committed_at` with a time from the record. Checks that count or compare bytes had all been kept. If commits
look late, a sound delete looks early, a second read looks needless, and a commit falls after its `cancel`.

The record keeps monotonic time, from the date at its first row. A leader stamps commits with the date at the start of its term, plus monotonic time. The kernel's log showed that the
virtual machine had been frozen and resumed while that lab's disks were mounted. `time() - monotonic()` was 111.4 s larger afterwards than in a record from before. So each later leader stamped its commits 111.4 s late by the record's clock.

| `productions`, seed 1, load 120 to 150 | `claims` | `no_rereads` | `decisions_hold` |
| --- | --- | --- | --- |
| `f600984` | 0 | 0 | 0 |
| `c24dfbe` | 0 | 0 | 0 |
| every Python process's date put forward by 111.4 s in mid-run, judged with no note of that | 2,213 | 121 | 10 |
| the same record, with the note | 0 | 0 | 0 |

All three runs ended after 9 to 12 of their 19 faults, for the reason under [Another mistake](#another-mistake).

**`resumes` is not explained.** It does not use the date, and the jump did not break it. The worst of 15 failovers in those runs took 4.5 s. A machine that is being frozen, or has just been resumed with its caches dropped,
may well stall for over 5 s, but that is a guess.

## The cure

The judge already knew of dates that a test had set, by two days, and took the meaning of a stamp that was nearest to the run's end. That is wrong for a jump that is shorter than the run. It also left productions and restores out.

| option | verdict |
| --- | --- |
| keep the record by the date | no: a leader keeps its old date until its term ends, and every span across the jump would be wrong |
| call such a run void | loses a run of 10 minutes, on just the machines where a jump is common |
| take the meaning nearest to the end of the winning command | the earliest meaning, which could hide an early delete |
| take the latest meaning that is not after the first answer that showed the commit | chosen. With no jump it is the stamp itself, as before |

`poll` notes each jump, and the verdict lists it. `tests/checker/test_history.py` deletes a file 0.2 s early under jumps both ways. The old judge missed that after a jump backward, so it was also too lenient.

## Another mistake

A look at a destination used `Path.rglob`, which fails if a folder goes meanwhile. `collect` removes folders, and the look comes right after it. At a load of 130 that ended the load in 4 runs of 4, with a bare
`FileNotFoundError`. It now uses `os.walk`, and a client's failure is recorded with its traceback.

## The lab on the merged changes

A model that had written none of the product ran these, at loads of 25 to 160 on 32 cores. The load now has small campaigns too: three owners, 2 to 5 scattered files each, one input a task or several.
The second half of the table has `cf1b330`, which serves them by errands. No run broke `claims`, or any other rule of safety.

| part and seed | commits | broken |
| --- | --- | --- |
| `productions` 1, whole | 13,283 | none; the worst failover took 3.8 s |
| `backup` 21, `rosters` 22, `racks` 23, `outages` 25, `reads` 26 | 27,388 | none |
| `storage` 27, `dcache` 31, `herd` 32, `crashes` 35 | 47,243 | none |
| `hoard`, 300,000 files | | none; failover 1.9 s |
| `everything` 29 | 12,316 | `resumes`: 5.5 s with the leader cut off from storage. Its witnesses' 2 s took 3.7 s, at a load near 110 |
| `partial` 30 | 22,573 | `in_time`: under `overload`, statuses of 12.3 and 8.8 s and a submit of 29 s; 10 files read again, a known miss |
| `partial` 33: that cut twice, and `overload` | 10,090 | `in_time`: a status of 5.6 s under `overload`. The cuts cost 4.9 and 3.4 s |
| `stalls` 28 | 10,817 | kept its first scene, and the lab crashed in the second |
| `pause` 34 | | **no verdict**: about 7 tasks a second still committed when the scene's 400 s ran out |

`overload` pins the nodes to two cores, which other work shared. On cores of their own, in turns, both releases break `in_time` there: over four overloads each, 0.3.0's slowest statuses took 6.8 to 15.8 s and submits 12 to 25 s, and now they take 7.1 to 11.1 s and 12 to 18 s. For `pause`, the suspect was that the sweep orders less ahead while there are requests. That was wrong: on the same seed and cores, 0.3.0 overran the scene too. After 400 s its healthy campaign had 1,091 commits, against 936 now, when small campaigns run beside it. It is [the known crawl](bugs/crawl-beside-stalled-campaign.md).
`stalls` 24 was stopped unjudged when the scheduler changed.

What they found:

- **Needless "queued" answers, once more.** Six small campaigns in `everything` were answered as queued, with no claims, within 6 s. Any that was not booked in the step of its submission counted as crowded out, even with the tape service away
  for a moment or a new leader still planning. No file of theirs happened to go. The answer now waits its 60 s unless the owner or the group is at its limit (`tests/core/recall/test_entrance.py`).
- **A status that cannot be encoded.** At the 201st campaign `stalls` crashed, since the blocking client's `campaigns` is then a lazy stand-in for a list. Fetching all pages at once would cure it, and make every bare `status()` cost as much as the crowd. The stand-in now has an enum's metaclass, since an enum is the one kind of object that msgspec asks for its value.
- **Two mistakes of the new load.** Small campaigns that nothing links to a stalled one kept the cluster from being still, so they now pause once the large ones all wait. And `poll` read only the first 200 campaigns.

## `flaps` and `relays`, with their loads restored

`flaps` 36 kept every check, on eight cores of its own; its longest time without a commit was 4.0 s. `relays` 37 broke `resumes` once in ten faults, with 5.1 s after a kill.
The new leader led after 0.35 s, and commands went on starting throughout, but statuses took 2 to 5 s. Another lab had just been started, probably on the same cores. So that run decides nothing.
