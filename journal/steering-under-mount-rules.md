# The steering under a site's mount rules

CTA mounts a cartridge for 500 GB or for a request that is an hour old, and other users take a drive that stands idle. Every gateway assumes such rules.
Under them, the steering ended some bad weeks up to a quarter later than 0.5.0, and [the cause was not known](serpentine-rules.md).
All figures are from virtual time, under the referee, with `bench/scoreboard.py --with serpentine rules`. Each is one run, and 2% is noise.

## The cause

The drives' time was split into reading, locating, mounting and idling, for every six hours. In `beamlines` the drives idled for 40% of the week, with half the buffer free.
A count of the visits that were too short for the site showed why.

A visit's first order was a quarter of its campaign's window, divided by *all* drives. With nine productions and 24 drives, that came to about 60 GB.
So nearly every sweep waited an hour with its room booked, and meanwhile the drives went to other users for up to 45 minutes.

## The changes

1. A visit that is not yet mounted orders the rule's bytes, up to the cap divided by the drives. A sweep begins only with room for that.
2. A production may take over a visit that waits for its age, and fill it up. Before, a request's visit closed its cartridge to the production for an hour, and a production could not add to its own short visit.
3. A drive that waits for room is no longer given up for a visit that the site will not mount yet.
4. Whether a visit is due is computed from what it has on order. It was stored when the visit began.

They went in together with the change to the room that is kept for a quick campaign ([steering-mounts](steering-mounts.md)), and were not measured one by one.
That change alone took `beamlines` without mount rules from 4.52 days to 4.27. Each of the first two has a test that fails without it.

| Seed 7, which was tuned on: days; p99 wait in minutes | 0.5.0 | Before | After |
| --- | --- | --- | --- |
| `beamlines` | 4.72; 547 | 5.72; 134 | 4.36; 127 |
| `seismic` | 5.79; 414 | 5.95; 264 | 5.41; 143 |
| `weather` | 7.92; 3,731 | 6.04; 153 | 5.14; 133 |
| `sky` | 6.68; 321 | 5.39; 129 | 4.75; 117 |

The last two rows of 0.5.0 are from the earlier entry. `sky` ran with the skipping of long stretches too.

## What remains

A request waits an hour whatever the scheduler does, so its stretch is about 6, since the time on an empty site leaves the rule out.
An hour of all drives is a fifth to two fifths of these weeks' buffers. So a small file that waits for its age holds much room.
`beamlines` still idles a fifth of its drives on its first day, when its campaigns sleep for lack of room. Three hours in, one beamline had a backlog of 59% of the cap.
The likely cause is its calibration file: while that waits an hour, the beamline's tasks count as waiting for tape, so no backlog limit stops them.
