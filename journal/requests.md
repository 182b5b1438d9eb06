# Requests: small campaigns that need no plan

## The problem

Every `submit` rebuilt the index of readers and the plan for the whole site. The plan has a column for each campaign, so the 101st
was refused; with the limit raised, a plan for 1,000 campaigns on 20 million files took 73 CPU-seconds. On `picks` of `bench/crowd.py`, 0.3.0
refused 2,923 of 4,000 requests, and the slowest of the rest waited three days, since a drive keeps its cartridge for hours.

## Designs considered

| design | why not |
| --- | --- |
| Make the plan incremental, with sparse sets of readers | Kinds, budgets, filters and bids are all dense by campaign, and tuned together. Each decision would still walk 10,000 accounts. And the layout of tasks with several inputs is global by nature. |
| One column for each group, with its requests inside | A file's kind would change with every request that comes or goes, and the order inside a column needs a queue by cartridge anyway. That queue alone is enough. |
| Queue requests with no claims, and let 100 in at a time | Promise 1 would not hold for most accepted campaigns, and each admission is still a plan. |
| Let the tape service put urgent visits first | It reacts at once, but no real site offers it. Taking reads back works with every back end. |
| **Serve small campaigns outside the plan, by errands** | Chosen. Only reasoned for the four above; none of them was built. |

Claims, queues, dispatch, commits and deletes are the same for both. Only the answer to "which file next" differs.

- **Stops hold no file.** A stop names a cartridge and some campaigns. The unread files are derived when a drive gets there, from the buffer and the tasks' states. So a
  file that the sweep brings needs no bookkeeping, and a new leader has nothing to rebuild but the stops.
- **The index of readers is sorted runs**, merged by size. A dict by file would take 100 bytes a pair, and a linked list cannot hand out a hot
  file's million readers as one array.
- **The errand's way works for any size.** It also serves large single-input campaigns that find no seat, so there is no limit on campaigns.

## Fairness

The obvious rule, use divided by share, fails on paper. On `picks` the busiest team uses 9% of the drives against a share of 1.2%, and the
production 59% against 40%. The team would be five times "more over" and always wait, though the production has more than it was promised.
The rival's rule, "express until three hours are outstanding", rewards a script that paces its pieces.

**Use minus share** does both jobs: below its share a party is negative and goes first, and above it the smallest borrower does. A share is earned only
while it is wanted, or a newcomer with 60% would have a day's credit and take every drive for 22 hours.

## Tasks with several inputs

A request is booked whole, as physical room that the sweep must leave. Its files that the sweep's joined tasks also read are counted by the guard from
the booking on, and enter each later proof as "may be on disk". No new durable state is needed: an active joined campaign that is not in the
recorded fixed order is a booked one. A booking can be broken by the loss of a node. The answer to that, and to any other request that cannot go on while nothing
moves, is the old way: it takes a seat.

## What each change gained

Seed 1. Days, and waits in minutes as median, p99 and largest.

| | `analysis`: reco, calib | waits | `picks`: reco, calib | waits |
| --- | --- | --- | --- | --- |
| the rival | 6.573, 6.515 | 11.6, 21.2, 29.6 | 5.065, 5.005 | 9.4, 34.4, 86.2 |
| errands; the sweep starts the cartridge over | 6.702, 6.441 | 11.6, 20.7, 30.9 | 5.104, 5.043 | 9.6, 54.7, 109 |
| and it reads on from the head; short campaigns go narrow; light groups alike | 6.650, 2.194 | 11.8, 20.9, 31.0 | 5.136, 2.619 | 9.9, 43.7, 112 |

The three changes of the last row were made together. Each aims at another column: reco, calib and the p99 of `picks`.

Three more followed, one at a time. Waits are p99 and largest, of the light groups where there is a flood.

| change | before | after |
| --- | --- | --- |
| The unlisted share is divided among the groups seen in the last day | `deluge` 525, 581 | 28.7, 194 |
| A short queue has an hour's head start on the sweep | `deluge` 28.7, 194; `picks` 50.6, 166 | 20.4, 28.7; 44.7, 114 |
| An errand serves the other lines' stops on its cartridge | `picks` 44.7, 114; `monday` p99 280, with 19,706 mounts | 33.6, 89.5; 202, with 14,500 |

Forgiving a light group its use against the sweep altogether was rejected: it rewards splitting a large campaign.

## What went wrong

- "Short" was first counted in stops, which let through a flood of few long ones. It is counted in requests.
- A plan counted the files that were only owed as read, and so made the next plan due at once: 1,557 plans in seed 17 of the trials. It showed as a timeout in a test of something else.
- A test of a whole production was bound to its seed's timing, and drifted with the new order of reads. It now runs on until the scene that it needs has happened (`Trial.go_on`). Only its author has checked that it is as strict as before.
- A later sweep reopened a request's deferred tasks and listed no stops for them: 5 of 200 seeds of `bench/trials.py --requests` never finished.
- The index now grows in place, and a count in a thread met tasks that its copy of the states lacked: 14 of 60 seeds with growth. Threads get a still copy.
- Indexing every campaign on the spot moved the timing of a seeded scene, which then met a known issue (a healthy campaign whose task does not fit beside sick ones). Only
  requests are indexed on the spot now. The scene's luck is no proof of anything.
- Another shift of timing showed an old fault: under a lowered cap, a split that adds up to more than the cap could be chosen for a proof.
- A stop on a resting cartridge was looked at again only in a round, and no round comes while nothing moves. A test on real processes hung under load; 350 trials had not.
- Dividing the unlisted share among the groups that want drives *now* gave a flood all of it as its due. On `deluge` the light teams then came after it: their p99 was 525 minutes.
- Loading 4,000 small task tables one by one took 60 s of Polars' overhead. They are now grouped together.

## One rule again

The head start of short queues and the forgiving of light groups are gone. Both said that a small demand should not wait. So a party now counts as having had what it asks for, up to about an hour of all drives.
That decides whether it may have a drive. It did not do for the order among requests, so that is the slots' rule, with ageing. Seed 12; waits are p99 and largest, in minutes.

| order among requests | `picks` | `monday` |
| --- | --- | --- |
| the rival | 45.5, 85.7 | 184, 197 |
| before | 53.1, 106 | 202, 231 |
| by the same key | 72.6, 126 | |
| fewest drives held now | 51.7, 110 | 202, 231 |
| **less one for each visit's time that it is overdue, up to four** | 38.1, 63.6 | 190, 214 |

The gain on `monday` is not the order's. In its burst 509 of 2,247 mounts read nothing, since errands ended one another before their cartridges were in. An errand now has a turn first. With the same key as order, that gave 191 and 211.
The last row of `picks` has that change too. We had guessed at the seeks between groups' files on one cartridge, and now serve those by position; no gain from that was seen.

Still missed: `calib` of `picks` on two fresh seeds of three, and its stretch of 2. The first has [since been cured](mounts-and-sharers.md).
