# A group's `--outputs` counts every output

## The problem

Outputs that a step would remove did not count towards `--outputs`, so that a step could always run. Whether a step *would* remove them was a guess, made by `claims.will_pass` and three rules around it. Four bugs were wrong guesses:
[a failing step](bugs/intermediate-passes-group-outputs.md), [a cancelled one](bugs/cancelled-step-lifts-group-outputs.md), [cancelled sums that piled up](bugs/cancelled-sums-pile-up.md), and [an unread file or a dead destination](bugs/unread-file-lifts-group-outputs.md).
After their fixes, a group with a limit of 5 outputs could still be left with 40.

No guess can be right. A sum over more than the limit must either pass the limit or never run, and its owner may cancel it at any time.

## The contract

Every output counts. A production that fits ends. One that does not is held, and is told a limit under which it would end.

Counting alone gridlocks a sound chain: the parent fills the limit, and the step that would free room has none to commit in. So there are two more rules, in `core/outputs/group_room.py`.

| rule | what it prevents |
| --- | --- |
| At a commit: while outputs wait for steps, only a step that frees room takes the last of the room | the gridlock, also with a step that is paused, has failed, or is submitted later |
| At dispatch: as much room again as waits is kept free, unless the step can do nothing without more | a step that runs one task at a time, and a first stage that takes the room in which a second must gather |

The first rule goes by a campaign's mean size, which its first results lack. So of those, only the first of a batch may take the last room.

The rule of three quarters keeps its second account for outputs that pass through. One account [gridlocked small areas](groups.md), and there is no limit to raise there. That account now goes by `passes_through`, which is a setting and no guess.

The hold is derived in `core/views/group_limit.py`, and is never stored. It needs all the group's productions to have stood still for 15 s, with no delivery under way, since a removal comes a little after its commit.

## Other ways

These were rejected by reasoning, and not built.

| way | why not |
| --- | --- |
| A step may pass the limit by the inputs of one task | If those inputs then stay, a sum takes the group to twice its limit |
| A step may pass the limit while it has freed more than it has made | After a long success, a dead destination finds a large credit |
| The parent runs only when its step is starved | One task at a time, and results in flight are discarded when the step wakes |
| Judge a result by its own size | Dispatch goes by the mean, so it would run a large one again and again |
| Cut a group short at the limit | [Tried before](bugs/cancelled-step-lifts-group-outputs.md): partial sums, which then fill the limit |

## Figures

In virtual time, 40 outputs, a step of 200 s a task in no group. Each cell is the time to the end, and the most outputs that the parent kept.

| step | limit | 0.5.0 | now |
| --- | --- | --- | --- |
| one file a task | 5 | 1,001 s, **35** | 4,441 s, 3 |
| | 15 | 931 s, **27** | 1,381 s, 7 |
| | 50 | 901 s, 31 | 901 s, 25 |
| ten files a task | 5 | 561 s, **30** | held, 4 |
| | 15 | 561 s, **30** | 1,021 s, 11 |
| | 50 | 451 s, 40 | 571 s, 25 |
| a sum over all | 15 | 451 s, **40** | held, 14 |
| | 50 | 451 s, 40 | 451 s, 40 |

With no limit nothing changed. So a limit under twice what a production would keep unpaced now costs it time.

`tests/trials/test_group_outputs.py` has two kinds of trial. Thirty random chains of two to four stages, each under a limit just above its need, all ended, and none was ever held.
In 120 productions with faults, redos, deliveries and unread files, the limit was raised only when `why` asked for it. None passed its limit, and all ended. Of those, 39 were held with a figure, and needed 42 such raises in all.

## What is left

- Two sums of one group that each fit alone can both be held, since neither gives way.
- One output that is far above its campaign's mean can take the last room. The production is then held, though another order might have fitted.
- For `group_by = "dataset"` or `"input"` the figure allows for all the parent's remaining outputs, and so can be far too high.
- A parent at the limit keeps its claims on the buffer, like any campaign at that limit. So it can stop its sharers until it yields.

## What a model tester found

It ran 22 scenes on real processes under a tight limit, and raised the limit only as `why` advised. They had chains, redos, `with_raw`, shared files, `drop`, a failover, and an upgrade from 0.5.0 with the group far past its limit.
No result that it checked was wrong. The faults were all in the advice.

| find | before | cause | after |
| --- | --- | --- | --- |
| The step is stopped by another group's limit | told to *lower* 50 kB to 40.7 kB, for ever | the figure assumed that the step would read | both are held, each with its own group's figure |
| The parent's outputs are neither intermediate nor dropped | never held; `wait` went on, and the advised `--delete` deleted nothing | the hold knew only outputs that pass through | held; one raise |
| The destination refuses the parent's outputs | each raise let 2 more of 24 tasks run | the figure assumed that read outputs go | one raise |
| Two productions share the limit | 2 and 3 raises | each figure left out the other | one figure, one raise |
| A redo of 100 outputs, read ten a task | 2 raises | a redone task waits for its own inputs, which come in any order | one raise, to room for all 100 |

A merge whose outputs wait for a further step still needed two raises, since its outputs' size is unknown at the first. To assume that a step's output is as large as all its inputs would double the figure for every sum, so that was left.

The reserve has a cost. With 242 kB of 450 kB kept for a running sum, a tiny campaign of the same group started nothing. `why` names the reserve, but gives no figure.
