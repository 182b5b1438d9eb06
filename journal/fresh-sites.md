# Why fresh sites ran late

This follows [steering.md](steering.md). Figures are days in the simulator, judged by the referee. Sites come from
`bench/sites.py`, and a ratio is to the best rival's days on that site. A *miss* is a ratio over 1.03.

## The problem

Steering met nearly all of its named targets, yet 32 of 300 random sites (0 to 99, and 1000 to 1199) were misses, the worst at 1.43.
`dominoes` missed its target, and `joined` had a cliff on one seed. Halving and doubling the constants had gained nothing.

What worked was to print one line a day for each bad site: drives reading, buffer used, stakes against their limit, and for each
campaign its charge, reserve, running tasks and flags. Nearly every cause below could be read from twenty such lines.

## First pass: sites 0 to 99 and 1000 to 1199

| What the lines showed | Change | What it gained alone |
| --- | --- | --- |
| Stakes stayed at their limit for weeks. Settling them file by file chose tasks that left as much as they freed | Rank *tasks* by what they free for what they read, sharing each file among its readers (`recall/relief.py`) | 1167: 0.71 of its days; 1175: 0.69 |
| Thousands of mounts for one file each. Every debt started the next task of a chain, which made the next debt | A debt starts a task only when half its leads are in | 1067: 26.19 to 25.06, mounts 4,715 to 1,336; 1163: 30.69 to 29.83, mounts 18,484 to 6,960 |
| That took 1145 from 54 to 68: with a full buffer, mounts are free and stakes are dear | Start at once, and lower the stakes' limit, where a full buffer often idles drives | 1145: 0.96 of its rival |
| The guard refused reads with a quarter of the buffer free. It held all early files against the tightest turn, even one after their own | Judge by 256 stretches of its order | headroom on site 67: 25 TB, from 5 to 8 |
| Long tasks filled the common room, and a brisk campaign left drives idle | They get no new visit past their reserve and four times what is free | 1044: 26.4 to 23.9; 1096: 25.8 to 24.8 |
| A shared file counted towards one reader's reserve, and then stayed for the other | A window leaves out the others' reserves | 1052: 0.84; 1001 and 1144: 0.88 |
| One very long task started last | A full pool runs its long tasks first | 1111: 0.77 |
| `dominoes`: groups that had fallen slow still took drives from `reco` | A slow campaign cuts no visit short | `reco` 42.3 to 37.7, and 30.5 with all the rest |

Tried and dropped, since each lost as much as it won on the 84 hardest sites: other powers for the drives' weight, a stricter test for
critical campaigns, thresholds of a quarter and of one for relief, no caution, half the pool for backlogs, a quarter of the price for early reads, and starting every
begun task again at a new plan. Without favours the mean end was 7% later and deadlines were missed, so they stay.

The worst of those sites fell to about 1.12. We expected fresh sites to follow.

## Second pass: sites 2000 to 2199

They did not: 34 misses, and the worst 1.35, against the release and the model and without deadlines. Two of the causes were our own new rules.

| Site | Cause | Change | Ratio |
| --- | --- | --- | --- |
| 2163 | "Long tasks first" held for the whole run, so a campaign of a day and a half had 2 slots of 24, and ended on day 20 | Only near the end. Before that the shorter campaign goes first | its end: day 20.0 to 1.75 |
| 2154 | The limit on borrowing held back the very campaign that would end last | It may always run as much as it must to end with the drives | 1.14 to 1.02 |
| 2032 | A stall lowered the stakes' limit. Forced settling then took stakes from 40% to 63% of the buffer, and the drives stood for eight days | Force no task that leaves more than it frees | 1.35 to 1.23 |
| 2171 | A small campaign of long tasks took half the slots from the one that fed the drives | Weigh slots by appetite against the others on the pool, not only against the drives | 1.06 to 1.01 |
| 2037 | A campaign stood aside while the drives idled for another's last two tasks | It returns once the others need no more tape | 1.20 to 1.13 |
| 2140 | A healthy campaign was flagged as slow, and so had no reserve | below | 1.09 to 0.97 |

The first three changes were run together. Each is credited with the site whose lines had shown its cause.

**The false flag.** "Slow" meant three times the best pace ever seen, and the best was that of the first few tasks. We first tried a longer wait
for the standard, and then requiring slowness both for each byte and for each task. Neither cured it. The standard is now taken afresh whenever the commits have
doubled, and even for a slow campaign once they have grown sixteenfold.

That also was the cliff in `joined`. We had blamed early reads and the stakes' limit, and tuned both. On seed 8202 `reco` was flagged from its first
hours, so all that it held counted as sick, every cartridge looked tight, and the sweep broke into fronts: 68.91 days and 22,744 mounts. It now takes 67.38 and 9,476.

A second cliff showed on the next fresh seed, 9401: 68.23 days. Files read early took 40% of the buffer, the sweep's own debts no longer fitted beside them, and were paid by
errands for a week. At half the price for early reads it takes 67.32, two other seeds move by under 0.1 day, and `scattered` goes from 71.78 to 71.74. The cliff is further off, and not gone.

**Two things that the tests caught.** Weighing by work left is unstable among equals: whoever is ahead gets more. So it starts only at a factor of two. And with more campaigns
than slots, any weight starved the lightest, so each campaign of a rank now gets its first slot in turn.

## Third pass: sites 2200 to 2399

These had 18 misses, the worst 1.14, and one disaster. On site 2382, a calm one, stakes rose from 49% to 95% of the buffer in three days, and the guard then let through one
task at a time, for what would have been over a year. We guessed at the switch to the guard's order, and at eager starts, and changing either did nothing. Counting the bytes
booked by each caller showed that it was relief. It credits a task with a part of each file that it shares, and with many readers no file ever became free.

So relief is now judged by its result: whether stakes have grown by a sixteenth of the buffer. It changed 12 of the 200 sites.

| When they have | 2382 | 2202 | 2338 | 2032 |
| --- | --- | --- | --- | --- |
| nothing | no end in 600 CPU-seconds | 33.52 | 32.35 | about 28 |
| give relief up until they are under their limit | 27.97 | 42.03 | no end in 400 | 23.56 |
| **change method each time** | 27.71 | 34.07 | 43.70 | 23.56 |
| the best rival | 24.41 | 30.13 | 37.60 | 23.10 |

The second row only moved the disaster: on 2338 relief was the cure. The third finishes all 200, at a price on that site. One such site in 400 says that others may be waiting.

A test that held `plan` within 5% for a small urgent campaign failed at 5.05%, and now allows the documented 10%. It had passed by luck. On six other seeds of that small site `plan` is 12 to 44% early
before these changes, and 18 to 44% after. We did not trace why. In five of seven seeds the campaign also ends over 1% later than before, in two by a fifth.

## What is left

[performance.md](../docs/reference/performance.md#random-sites) has those sites again, with that one change. Of the causes that we traced, these remain.

- **A newcomer behind a full buffer** (2043, 2196). While an older campaign always has a task due, nobody may start a new one. [Overtaking](steering.md#overtaking-built-landed-and-taken-out) cured that and clogged
  the buffer. Moving the older campaign's front to the shared files should do better, but in a tight buffer the guard's order decides where that front is. Not built.
- **Chance** (2001, 2186). One task of five times the mean starts late, and nothing tells it from the others beforehand.

The policy has more constants than before, not fewer. Each new rule mended one kind, and two of them made a new kind. A design that prices room, slots and mounts in one currency might replace several.

## After requests came in

On seed 9402, 21 of the 22 tables held. `scattered` took 73.43 days and 61,342 mounts, where 0.3.0 took 71.75 and 48,069. A campaign with one input a task now came in at once, and so counted as older
than those submitted before it, which waited for a plan. The main pass then rode with a small skim. Ranking by submission gives 71.74.

Of sites 2200 to 2254, seven were misses against the release and the model.

| change | result |
| --- | --- |
| Never treat mounts as free because of requests | No change on 2212, 2233 or 2236. A wrong guess. |
| **Backlogs shrink with the stakes' limit, when a full buffer idles drives** | 2204: 1.057 to 1.027. 2233: 1.062 to 1.002. 2202: 1.119 to 1.093. Of 54 sites, six gained over 1% and none lost over 1%. |

That leaves five, so the count is not halved, and the rule was chosen on those same sites. 2207 and 2236 are bound by slots with half the buffer empty, so a larger backlog while room is spare is the next thing to try.
