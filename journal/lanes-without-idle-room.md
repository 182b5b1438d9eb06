# Lanes without idle room

[The lanes](lanes.md) ended six permanent stops, but slowed healthy work. Four tests had been marked as expected failures for that. They pass again, with their limits unchanged.

## The causes

A probe printed the free room, each lane's size and use, and the drives at work, once a simulated day.

| Cause | How it showed | Cure |
| --- | --- | --- |
| A chain's width counted the files that were on disk when the line was drawn, until the order reached them. Sweeps used them up long before | On site 1167 a campaign came while 80% of the buffer held its files. Its lane kept 66 to 73% of the cap idle for 57 days, though the line's width was 3% | The lane's size is worked out from the files that are booked now |
| A chain's early reads counted in its width, and again outside its lane | On `mesh`, pins had 40% of the cap and the unused lane 54%. Under one drive of eight read | The same. An early file is in the lane, and adds only to the turns before it is due, as in the guard |
| The 3/16 that slow productions leave to a quick one included the door, which the quick one may not use | Site 1044 had 7 to 11% free for two weeks, and the drives waited | That room is counted beyond the door |
| A task could take half of the free room. The door was taken off before that was halved | The chain of `test_ceiling.py` was refused with 12 files of 100 free | The door counts as the half that is left |
| A lane of one file costs a mount for each file | Beside twelve sick campaigns, a production took five times as long | Healthy productions' lanes widen to an eighth beside sick work, and a campaign may fill its lane whatever is left of the door |

A task that only its own chain's lane refuses now gets the refusal for its turn, and not for room. So the campaign goes on in the line's order, many tasks at a time.
