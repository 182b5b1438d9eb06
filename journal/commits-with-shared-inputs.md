# Commits with shared inputs and a step

**Aim.** 20,000 commits a second on three real coordinators, with 20,000 slots, three inputs a task and a step that keeps up. **It is missed.** The rate about doubled, from 3,700 to 7,000.

```sh
python bench/coordinators.py --files 1000000 --slots 20000 --warm-up 12 --seconds 12 --tls --calibrations all dataset --step 10
python bench/leader_cost.py SCENARIO --slots 20000 --calibrations all dataset --step 10
```

Each task reads its own file, one calibration that all share, and one of its dataset. The step merges ten outputs of `reco` a task, and they are then removed.

**The limit.** The leader decides on one core, so 20,000 a second leaves 50 µs for a commit, sockets included. On the VM that was used, the core alone took 52 µs with *one* input and no step, in 81d249f5.
The fixes since then added about 3% to that (53.0 against 51.6, one pair, side by side), which is near the noise.

## Where the time went

These are µs a commit, from a sampling profile of `leader_cost.py` on a busy VM. The load differed between the columns, so compare shares.

| | before | after batches and the step's changes | cause |
| --- | --- | --- | --- |
| steering | 125 | 27 | any linked campaign on a cartridge turned batches off |
| a step's inputs | 18 | 1.5 | one search in Arrow for each maker's name |
| the rest of dispatch | 19 | 11 | |
| forming a step's tasks, and removing outputs | 12 | 6 | |
| queueing tasks whose files have arrived | 4 | 2 | |
| reports and commits | 30 | 18 | |
| names, frames and the rest | 13 | 8 | |
| all | 221 | 74 | |

## Each change

The five variants shared one core. Each row includes those above it.

| | µs a commit | decisions |
| --- | --- | --- |
| before | 178 | |
| tasks with shared inputs are opened in batches | 112 | another digest. Six small sites read the same files in the same order |
| a step's names are found together, and its inputs and groups cost less | 98 | the same |
| a flood of linked tasks is queued with arrays | **118** | another digest |
| answers are remembered through a run of refusals | 106 | the same |

**Batches.** [The earlier entry](sweeps-in-batches.md) said that linked tasks cannot be batched, since each makes pins. That is false for a task whose shared inputs are booked. A file is *plain* if it is all that each of its readers lacks, and booking it pins nothing.
The guard is still asked about every file. A look at one row comes first, so that sites like `joined` do not pay for tries that fail. What that look costs them was not measured.

**The flood.** It cut its own part from 2.4 to 1.4 µs, and was meant to change no decision. It does change some, perhaps because it spends the allowance. That run then met more refusals, and had one call of 421 ms against 125. Neither was explained, and only one seed was run. So it was taken out again. Its last commit is `25d2ede2`, and the figures below were taken with it.

**Refusals.** While a sharer is backed up, a sweep or a route asks about hundreds of tasks in a row. `RememberingRoom` keeps the two answers that depend only on the campaigns. Alone, that took 110 µs to 92, and 86 to 76 with one input and a step of one output a task.
Every remembered answer was compared with a fresh one throughout tests/core/recall, and none differed. 200 seeded trials kept their digests.

| not kept | result |
| --- | --- |
| Hoisting in `_gather`, a quicker search for sharers, and one name for each distinct file | 89.6 against 90.3: noise |
| Judging 96 messages at once, not 16 | 83.3 against 89.6 with 14 relays, where a batch has about 14 results. A real leader's had about 32, so it would gain about 3%. Not tried on one |
| `Commit` as a msgspec struct | Callers copy it as a dataclass, and it was 0.4 µs in all |
| Skipping a sharer's files with arrays | Not built. It would pass files at which a sweep now stops for room |

## A late reduction

Each look at the ledger asked for 2,500 outputs, and decoded the whole tail in a new process. A tail is sealed early only once it has stopped growing, which under load is never.
Now the segments are searched first, only the wanted rows of the tail become columns, and a look takes up to 20,000 outputs.

With 290,000 outputs waiting and 7,000 other commits a second, the first round got through **7,700 outputs a second, against 1,200**. That is one run each of `coordinators.py --connections 100 --rate 8000 --reduction reco`, on a busy VM.
The three changes were not measured apart. A look that needs the tail still starts a process.

## Real coordinators

Commits a second, with the releases in turn on a 32-core VM. The starred runs waited 40 s or more for the host's CPUs, and say little. Every acknowledged commit was in the manifest, and the step stayed within 10,000 outputs.

| | 81d249f5 | now |
| --- | --- | --- |
| before the remembered answers, and with drives that leave at once | 3,744; 3,509; 4,121 | 8,312; 6,313; 6,774 |
| all changes | 3,622; 1,166\*; 893\* | 4,897\*; 2,267\*; 4,796\* |
| all changes, 600,000 files and 20 s | two timed out\*; 1,920\* | 3,539\*; 4,839\*; 7,230 |

**A wrong guess.** The first row was read as the leader's limit, but most slots were idle. A played drive, 20,000 times as fast as life, left its cartridge 11 ms after its first order, so each visit read 87 files.
The played drives now wait 2 s. No gain in the rate was shown: the one undisturbed run after that made 7,230.

## What stands in the way

- **The profile is flat.** A real leader took about 95 µs a commit on the busy VM. Dispatch had 16% of its loop, steering 13%, steps 10%, reports and commits 23%, names and encoding 8%, and sockets 7%. Tasks of a second on 1,000 workers bring one or two results a report.
- **Even one input costs more than 50 µs on this hardware.** The target needs attempts and results in columns, or compiled code.
- **Slots still idle in the real runs:** 5,209 of 20,000 were busy at the end of the undisturbed one. With delays added to `leader_cost.py`, sweeps held all drives while 80,000 staged files waited for their datasets' calibrations. A step also orders at most 1,024 reads, and a saturated leader makes about ten steps a second.
  Whether those two explain the real runs was not measured.
- Linked tasks still go one by one on serpentine tape, and when they lack several files.
