# The first commit: of a large campaign with shared files, and under a new leader

Two waits were over their targets. Times are from a shared machine of 32 cores under a load of 45 to 105, unless they say otherwise. So CPU times say more than the seconds on the clock.

## 20 million tasks with shared files

**Problem.** `bench/first_commit.py --shared runs` took 72 s from `carousel submit` to the first commit, where the target is 15 s. After a failover, a new request waited 32 s for its read.

**The limit.** The list has 40 million inputs, and a pass with NumPy over them takes 0.1 to 0.2 s. A proof needs about twelve passes, and the line and the index about eight each.
With 4 s to start the command, to resolve the list and to store it on three coordinators, that makes about 9 s.

| CPU-s, with a calibration for each run | before | after | by |
| --- | --- | --- | --- |
| resolving the list, in a process | 6.4 | 2.5, and 6.6 in four threads | one look-up for a folder's files in a row, and four threads |
| the review | 10.6 | 0.7 | no proof if all shared files fit beside the largest task |
| the index of readers | 0.4 | 0.5 | |
| the plan | 11.7 | 2.7 | no second proof from an empty buffer (45% of the old time); graphs only where they are needed |
| the line | 14.7 | 1.9 | the proof's `Joins` are handed on (a fifth of the old time); kinds |
| the campaign's index | 14.6 | 2.2 | kinds |

The first row is samples of the threads' stacks. The others are the pure functions by themselves. With one shared file the five add up to 51 s before, and 8.2 s after.

| on the clock, s | before | after: a calibration for each run | after: one shared file |
| --- | --- | --- | --- |
| the machine's load | 45 | 45; 69 | 76 |
| until `submit` answers | 55 | 19; 22 | 17 |
| until the first commit | 72 | **22; 28** | **22** |
| a failover: until the campaign commits again | 2.4 | 2.1; 2.2 | 2.9 |
| a failover: until a request that needs tape commits | 32 | **8.8; 19** | **13** |
| the leader's peak memory, GB | 8.0 | 5.1; 4.4 | 4.4 |

**So 15 s has not been shown.** The core's five steps take 8 CPU-s in a row, and what comes before them took 5 to 7 s. No run was on a quiet machine.

### What was done

**A campaign was proven three times,** and its graph built a fourth time for the line. A plan that holds from the buffer as it is holds from an empty one, so the second proof is needed only if the plan fails on some split.

**The first fixed order took two sparse graphs of 20 million nodes.** Now each task joins its earliest neighbour with one `minimum.at`, and only the links that are left make a graph. Every fixed order is as it was, as it must be for a new leader.

**A long list is laid out by kinds** (`core/plan/kinds.py`). The layout makes some sixty passes and a sort, and ran twice. But the frames of one run on one cartridge are all alike to it.
So it now gets one task of each kind, with its count and its mean sizes: 16,000 in place of 20 million. No proof uses kinds, and a list of under 262,144 tasks is laid out as before. The digests of 300 trials did not change.

| option | verdict |
| --- | --- |
| Lay out every 40th task, with no weights | By reasoning, not built. A calibration then has a fortieth of its readers, and can pass for a lead. Scaling the sizes to mend that makes strays bulky |
| Only tasks in a row are alike, as in a *series* | A run that is striped over several cartridges would not shrink. A hash of each task costs 0.5 s, and finds both |
| Give such a campaign promised room, like a request, with no line | It would save the plan too. But it changes what the guard and the lanes count on. Not built |
| Make the index beside the plan | It would save 2 s. An index that is made before its campaign is let in can go stale in four ways. Not built |

**What kinds cost.** Where a shared file is about as large as a task's own, the mean size decides for a whole kind. On 2 million tasks with two such files, 0.4% of the tasks got other leads, and 401 of 600 cartridges another rank.
The schedule did not suffer in the three simulated days that were run of `bench/real_helix.py`: 1,027 mounts and 1,122,706 commits with kinds, and 1,031 and 1,116,292 without.

### What is left

- The steps follow each other, and none is over 3 s. Only fewer passes, or work side by side, would gain more.
- **A new leader reads nothing until it has the proof and the line,** even for a request that shares no file with the large campaign. Tasks whose files are staged go on meanwhile.
- A campaign that needs over an eighth of the buffer has every fixed order tried, and the last is laid out task by task. Its plan takes 1.8 to 2.3 CPU-s at 2 million tasks, against 0.35.
  Its review now stops at the first order that fits, which took it from 3.4 to 0.7.
- Task tables by name were not looked at. Three of them, with 72 million rows in all, took 139 s to be recorded under a load of 65.

## A failover beside 10,000 campaigns

**Problem.** With 200 million files and 10,000 staged requests, a new request committed 9.2 s after the kill, and the promise is 5 s. On the busy machine it was 12.9 s before these changes.

The timeline comes from timers around the leader's turns. It ends at the request's first attempt.

| CPU-s of the loop | before | after | needed first? |
| --- | --- | --- | --- |
| the election, on the clock | 0.5 | 0.5 | yes |
| 10,000 queues, with 0.14 s of searches for cycles | 0.47 | 0.50 | yes |
| the first step: slots, groups and places | 0.23 | 0.15 | yes |
| the index of readers, in a thread, and letting all in | 0.57 | 0.50 | yes: it traces files to tasks |
| **the nodes' listings of outputs** | **1.15** | 0 | no |
| taking in a million staged files | 0.06 | 0.08 | yes: all room is known before a read is ordered |
| the first scan for ready tasks | 0.17 | 0.03 | only a portion |
| the first `status` | 0.33 | 0.21 | the benchmark asks for it |
| a `Need` for each campaign, and the first plan | 0.32 | 0.28 | yes: it says who claims a file |
| the first steering: the survey, the lanes and the tick | 0.22 | 0.12 | yes |
| **waiting for the next line-up for slots,** on the clock | **up to 3** | 0 | no |

Only the two rows in bold and the scan were changed. The others differ by the machine's load.

- **Listings wait.** A page of outputs costs a call for each campaign on it, and each of three nodes had thousands. A listing finds only garbage and spares, so a new leader puts it off by a second for each thousand campaigns, and by 10 s at most.
  A node that may have lost outputs is checked at once. The search for campaigns in trouble, which takes a fifth of the loop, waits as long. With a delay of 5 s, the listings fell into the wait of a request that needed tape.
- **An urgent request was overlooked.** Dispatch looked for one among the last 16 campaigns that had become ready. A new leader finds hundreds in each step, so a request whose file came from tape was soon buried. Dispatch now looks at as many more as the crowd has grown by.
- **The first scan took the portion of an empty site,** since the portion had been set before the campaigns started.

| until a new request commits, s | before | listings wait | all three |
| --- | --- | --- | --- |
| its files are staged | 12.9, at a load of 105 | 6.2; 5.0 | 4.2; 5.0; 4.5 |
| its files are on tape | not run | 8.6 | **6.4; 5.3; 5.1** |

Each figure is one run, and the last two columns are at a load of 50 to 90. The run with the timers on the old code, at about 80, gave its first attempt after 6.3 s.
The command is `bench/bigopen.py DIR --parts failover`, after `--files 200000000` and `--crowd`.

**Wrong guesses.** The suspects were the allowance and the lanes, and neither showed in the timeline. Nor did the 200 million files: their index takes 2 to 4 s, but in a thread, and a request does not wait for it.

### What is left

- The loop works for about 2 s before the first attempt, in passes over all campaigns of 0.1 to 0.5 s each. Followers that kept the queues and the index would halve that.
- By reading: while the buffer is over half full, a new leader orders no read until it has scanned and indexed all campaigns. That is about 5 CPU-s more. The benchmark's buffer is a tenth full.
- A listing still takes up to 0.3 s of one turn, whenever it comes.
