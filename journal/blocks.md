# Whoever blocks a campaign says so

This replaces most of [whom-a-campaign-waits-for](whom-a-campaign-waits-for.md). The search of the wait graph stays.

## The problem

"Can this campaign go on?" had no owner, and a design review found 63 bug entries near it.

- Five places each had a list of conditions for starting an attempt. Seven writes shared one `allowance`, and only their order kept it right.
- Four passes overwrote a row's `state` or `why` in turn. The client then searched the blockers again.
- Three test rigs put the status together in ways of their own, so none of them tested what users saw.
- To say `held`, a view predicted the recall budgets. Where it could not, [`wait` went on](bugs/wait-hangs-on-a-busy-site.md).
- The views read the inner state of a recall scheduler that was about to be replaced.

## The design

| Part | Job |
| --- | --- |
| `tasks/gate.py` | The least of the `StartLimit`s. Each limit has one owner. Dispatch, `why` and the pilots' count all ask here |
| `recall/report.py` | Nine questions. They are all that a view may ask a recall scheduler |
| `blocks/kinds.py` | One table of about 110 kinds: limit, message, remedies, state and alarm |
| `blocks/nearest.py` | The order of precedence. Finders return a kind and its figures |
| `blocks/waits.py` | Follows blocks that lie with other campaigns. It gives the client `why.causes`, so the client's search is gone |
| `blocks/holds.py` | Records `CampaignHeld`, which closes the gate |
| `status.py` | Builds each row from its block. The coordinator, the simulator and every rig call it |

The gate by itself changed no decision: `bench/digests.py 24` gave the same lines before and after.

## The recorded hold

A campaign is put on hold if its held tasks keep all its room, and nothing of it has been under way for four mounts' time. It then starts nothing, so `wait` is right by construction.

`tests/trials/sick.py` was run before and after, on the first 40 seeds from 8000 whose bad tasks could fill half the buffer. Neither version broke a rule of the trial.

| | predicted | recorded |
| --- | --- | --- |
| Campaigns with open tasks whose `wait` ended | 35 | 42 |
| Of those, while the site was still busy | 24 | 34 |
| Commits of campaigns with held tasks | 1,274 | 1,244 |
| Commits of the other campaigns | 1,102 | 1,097 |

The largest loss was 8 commits of 23 (seed 8287). One healthy request that used to finish now waits behind a held campaign (8110), and two that used to wait now finish (8124, 8458).
On 47 seeds from 7000, taken as they came, one site differed: its `wait` ended after 1,651 s and not 11,151 s, for 9 commits of 45.
Two seeds on which a new leader used to read on for a stopped campaign now pass (3140, 4167).

| Option | Result |
| --- | --- |
| Only the owner ends a hold | Rejected on paper. A healthy sharer's reads pile up for the held campaign. With 1% of bad files, the sharer would get a hundredth as far as before |
| End a hold whenever it holds somebody up | Rejected on paper. Bars lapse as others free room, so `wait` would end early again |
| Record the sharers that stood still too, and end the hold for any other | Chosen. On a real cluster a newcomer released the hold and reached 172 of 300 tasks, and then both waits ended |
| Record holds for the output area too | Not done. Another production's end frees that room, and a hold would then stop a healthy production. Those holds stay derived |

## Wrong guesses

- **A sharer behind a held campaign stands still as surely as that campaign.** On seed 2088 the sharer went on when a production ended. The hold stops only its own campaign and a parent of the same owner.
  So a sharer's `wait` ends only on an `Obstacle` that is `total`, and the scheduler must not say so while freed room could lift the bar.
- **Rounds would wake the decision.** A hold waits until the sharers have stood still for long, and by then an idle site has no rounds. `test_holds.py` found that `wait` went on for ever. There is now a timer.
- **A table would make the code small.** The review expected 2,800 lines to become 1,600. The views, the account, the survey and the client's wait went from 4,280 lines to 4,877, or 4,453 without the old scheduler's adapter.
  Passing figures to a table is as long as formatting them in place, and the hold is 150 new lines. The length lies in the 110 answers, nearly all of which a test or the manual asks for.

## The time of `status` in a crowd

The target of 0.5 s is not shown to be met. `bench/bigopen.py --parts crowd` ran once, with 5 million files, 10,000 campaigns and the old scheduler, on a machine with twice as much load as cores.
The median and the slowest of 100 answers took 0.09 and 0.22 s while the campaigns waited for tape, 0.42 and 1.9 s while their files were staged, and 0.16 and 1.4 s afterwards.

A profile of the staging shows that an answer takes about 50 ms to work out. The rest is waiting: an answer needs an append that began after it, and that takes many turns of a busy loop.
The scheduler's steps had 43% of the loop's samples, and the survey of the crowd 18%. Three passes over all campaigns stood out: the wanted slots, the choice of charted campaigns, and the forecast's rivals.
The first is now done in parts, and the others less often. Their gain was not measured.

## What is left

- `wait` goes on, with an alarm, while a sharer has no worker, or while campaigns with no worker keep more room than the held tasks do. Workers may come unasked.
- On a busy site, `wait` for a healthy sharer goes on if either campaign has several inputs a task.
- The census still counts by a glance at the catalog, until a row has been worked out.
- `group_limit.py` still estimates the limit under which a production would end. That is a documented remedy.
