# Groups: whose campaign, whose slot, whose room

## The problem

Slots were shared by campaign, and owners chose their own priority. So an owner with nine campaigns got nine times the slots of an owner with one, and one
level of priority more took 16 of 17. Unfetched outputs of one owner stopped a production at 0 of 100 tasks.

## Membership

A campaign's group is derived: its owner's, or else the one that its root's file names. Writing the group into the spec at `submit` was the other way. It needs a
rule each for redos, suppliers, `assign` and a person who moves, and a repeated `submit` would no longer match the stored spec.

## Slots

The drives go by use over the last day ([requests](requests.md)). For slots, three rules were weighed, on paper only:

| rule | verdict |
| --- | --- |
| Use beyond the share, with the drives' memory | A group that had borrowed an idle farm would get no slot for hours once another came. |
| Slots held now, minus the share | A share of under one slot never gets one: with 1% of four slots, it is 0.04 short, and the other group 0.96. |
| **The same, but who holds none goes first** | Chosen. It has no history to lose in a failover, and errs by under one slot for each group. |

The division of what is not promised is the drives' own. Requests had all weighed the same for slots, whatever their priority, since only the plan gave weights. Dispatch now ranks them.

With more than 128 campaigns waiting, dispatch lines them up by group and owner, once in 0.3 ms for each of them, and compares only the heads of the lines. An index kept
at every change of every queue would see newcomers at once, but a campaign's key changes with each start and end of any task of its group.

With 3,000 campaigns of ten groups waiting for 40 slots, dispatch took 34 ms of CPU a step when it compared them all. The shortlist took 2.9 ms with a line-up in 0.1 ms for each, and 2.4 ms
with 0.3 ms. These are single runs on an overloaded machine. The rest of the step, 9 to 13 ms, still grows with the campaigns that have tasks ready: `_round`, `_round_s` and `Blame.due_at` visit them all.

On real processes, with 4 slots and two equal groups, one ran nine campaigns at priority 1000 and the other one at 100. Each committed 24 tasks in 25 s.

## Limits

Outputs cannot be taken back, so their room cannot be lent. Fixed parts by share would stop a lone production at 70% of an empty area, and give a group with no share nothing. A group may
instead keep three quarters of what the others leave, as a switch shares its buffer among ports. So one careless group leaves a quarter, and two leave a sixteenth. The fraction is a judgement, not tuned.

The limit on campaigns is a turnstile before the entrance. It keeps nothing durable: a new leader counts the active campaigns, and lines up the queued ones by their ids.

At first intermediate outputs counted too, and the steps that remove them were exempt. The first trial with steps and a tiny output area gridlocked: the parent was stopped before it had made
enough for one task of its step. That rule would also have let the last step of a chain fill the area. Now only outputs that stay count, and only their campaigns wait.

## What a model tester broke

Each was shown on real processes.

| what happened | cause | cure |
| --- | --- | --- |
| A campaign that ended with abandoned tasks kept its turn under `--campaigns` for good | The turnstile took "may yet read a file" for "under way", and abandoned tasks can be retried | It goes by `Campaign.ended`. A retry counts again at once, even past the limit |
| `submit` took 60 s at that limit | It waited for a plan, as for room in the buffer | It is answered at once |
| `--sample` was refused under `--max-priority` | The client asks for 1,000 | The leader lowers a sample's priority to the group's highest |
| 200 one-task intermediate campaigns kept 13 MB under `--outputs 1MB`, which was the whole area, and stopped a production | Each is paced by itself, and may always make one output | A group's passing outputs are a second account under the rule of three quarters. Only campaigns with no output yet wait for it, and no step that frees room: stopping those could keep the outputs from ever going |
| In the simulator, a group with 20% had 43% of the reads by priority, and 66% by splitting its campaign in eight. On real processes splitting gave it 36 and 39%, against 22% | Free drives went by the shares, but a short or urgent campaign could end any visit early | It may end another owner's only with the lead that an errand needs. Both cases then give 25%, which is one drive of four, and so does splitting on real processes |
| An owner's 200 hooks left the operator none | One limit for all | The operators have their own. Owners share theirs, but each may always have ten |

**Open:** another group's paused step keeps a production's outputs, by the second promise, and they count against the production's limit. So it stops until the step
is resumed or cancelled, and `why` names the step. Charging such outputs to the step's group would need a record of the owner's wish to delete them, and would only move the stop to a full area.
