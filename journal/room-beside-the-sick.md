# Mending the room rules where the old tests had been weakened

[The review](review-of-tests-with-the-steering.md) found three scenes in which the steering did worse than 0.5.0. A search for more found that the losses were larger.
On seeds 0 to 699 of `sick_site`, the healthy campaign never ended on 20, against 5 in 0.5.0. On 200 fresh seeds of the sick trial, a failover freed work on 12.
A known issue hid a fourth loss: a newcomer with a wide task made an older campaign take 37,000 s, against 10,350.

## Causes, and what each change gained

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A campaign's first task passed all limits. A stalled campaign whose debts had been dropped had a first task again, and took a healthy one's reserve | A stalled campaign's task must fit its limit, with its pins counted | 20 of 700 sites stuck | 13, with 330 and 346 cured |
| A ceiling refused the last few files, though those would have ended the wait | Past the usual ceiling, files are granted if *all* that wait then fit: in 3/4 of the cap for requests' pins, and 7/8 for a stalled sharer's files | 78 of 95 tasks | 89, and 93 later |
| A file that fitted no node was opened, and its debt filled its campaign's window | A file larger than a node's usable room waits while its campaign has other tasks | 89 of 95 in 1,500 s | 93 |
| A chain had booked a quarter of the cap for early reads just before the first request came | That request cancels early reads that pass a 16th of the cap, and the guard is made again | 11 requests served | 20, with the ceiling above |
| Room was kept for a wide task that the guard would never grant, so the others ran one task at a time | A reserve lapses if its task cannot open once the others have drained. Each lapse is twice as long | 37,000 s | 10,900 s |
| A new leader forgot that the site has requests, read before it knew the backlogs, and took a failing campaign's probes for work that frees room | It finds the last request in the catalog, books nothing for half a second while backlogs are unknown, and counts probes as backlog | 12 of 200 seeds | 4 without the probes, and 1 with them |
| A sweep stops at the first task that the guard refuses, and only a new leader tried every half-read one | The leader tries them whenever nothing moves | that last seed | it passes |

The bad weeks kept their pace. Each figure is one run of the bad week alone, under the referee, with no violation. They cover the first four rows.

| Week and seed | Pace before | After | p99 stretch before | After |
| --- | --- | --- | --- | --- |
| `weather` 301, 302, 303 | 1.134, 1.141, 1.105 | 1.131, 1.135, 1.107 | 1.3, 1.3, 1.4 | 1.4, 1.3, 1.4 |
| `seismic` 301 | 1.257 | 1.256 | 1.6 | 1.6 |

On fresh seeds, with all changes:

| Search | Result |
| --- | --- |
| `sick_site`, 1000 to 1199 | The healthy campaign stays without room on 5, against 2 in 0.5.0. Those were not traced |
| The sick trial, 21000 to 21099 | None fails |
| `--requests --mirrors`, 80 seeds from 700000 | None fails |
| `--blame`, the same seeds | 3 hold a sound task, about the usual rate of [the open bugs](trials-of-blame.md) |
| `weather` 302, with the later rules for drives too | Pace 1.145, and p99 stretch 1.3 |

## What failed

- **Cancelling all early reads at the first request** cost `weather` 3 to 5% on three seeds, and took `seismic`'s p99 stretch from 1.6 to 11. The first guess was the higher ceiling on pins, which had no part in it.
- **Cancelling them without a new plan** served the requests, and made the chain crawl with a quarter of the buffer free. The guard still counted the cancelled files. The first guess was that it kept room for ended requests.
- **Half the cap for a production until it commits** cured 3 of the 13 stuck sites. It was not taken, since every production would start slower.
- **For the wide task,** keeping room from the line's first task changed nothing, and limiting early reads gave 25,000 s. Neither makes the guard grant it.

## The stalls that are left

| Stall | Is it forced? |
| --- | --- |
| A healthy task does not fit beside what sick campaigns hold | Yes, once the files are on disk: promise 1 keeps them, and the cap holds. The steering opens tasks sooner than 0.5.0, so it holds more when a campaign falls sick. In the nine sites that were traced, the room went before the healthy campaign came |
| A paused or held campaign stops its sharers; sick requests stop some healthy ones | Yes. Each shared file that is read must stay, so at most a buffer of them can be read ([the argument](sick-requests-and-healthy-ones.md)) |
| A lowered cap, or an absent node, stops work | Yes: the inputs of half-read tasks cannot go, and their other inputs do not fit |
| Requests for a chain's files wait at the ceiling on pins | Only once their files pass the cap. Before that it is a choice, which keeps room for the chain. `keep_for = "started"` ends it |
| Two chains beside 80 scattered requests read 187 files in 1,000 s, against 156 in 0.5.0 and 370 alone | No. Each request's file stays, but the chains could use the rest better. The requests end after 4,000 to 4,500 s, against 3,000 in 0.5.0 |
| An urgent newcomer shares 80 scattered files with a chain, in a buffer of 60 | In part. Each file leaves a pin until the chain closes the gap beside it. It ends after 243 of the chain's 399 tasks, against 358 in 0.5.0 |
| An urgent task needs over half the buffer, beside early reads | No. Early reads may take 40% of the cap before it comes. It then waits for the older campaign's end, as in 0.5.0 |

Two listed stalls did not show. Unshared tasks ran in six scenes where hung, slow or held tasks came to hold nine tenths of the buffer. Campaigns that a sharer bars have no reserve.
