# The lanes slow healthy campaigns

**Open.** These are regressions from [the lanes](../lanes.md). Three slow tests found them, which had not been run before the lanes were merged. They are now expected failures, with their limits unchanged. Every campaign still ends.

| Test | Limit | With lanes |
| --- | --- | --- |
| `test_campaigns_that_fall_sick_one_after_another_leave_a_healthy_one_its_pace` | 1.1 times one pass | 5.0 |
| `test_a_site_ends_near_its_bound`, site 1167 | 1.06 times the bound | 1.42 |
| The same, site 1044 | 1.10 | 1.12 |

## The two sites

Parts of the rule were switched off, with one run each.

| Without | 1167 | 1044 |
| --- | --- | --- |
| the chains' width, so that a lane holds the largest task | 1.04 | 1.12 |
| the door | not known | 1.09 |
| both | 1.05 | 1.09 |
| a lane's right to pass the limits on pins | 1.39 | 1.12 |
| lanes, door and that right | 1.05 | 1.08 |

So the chains' lanes cost 1167 its time, as they do `seismic`. The idle door costs 1044 its 3%.

## Twelve sick campaigns

The deleted reserves also kept an eighth of the cap for healthy productions to stream in. A lane keeps only one task. In the end the sick hold 113 of 120 files, the door keeps the other 6 idle, and the healthy campaign reads one file a mount.

Two cures failed:

- The eighth was put back as a budget above the lanes. That gave 4.7. A failing campaign gets its lane emptied, and then opens a further task past all budgets.
- A campaign with resting tasks was also kept from its lane while that eighth lacked room. That gave 4.6. The door and the newcomers' first tasks still come out of the eighth.

The next try should make the eighth part of the healthy production's lane, and let a campaign fill its own lane whatever is left of the door.

## Why the lanes stayed

They end six ways in which plain use stopped a production for good. A slower end is the lesser harm. Taking them out again would also have undone seven other fixes in the same commit.
