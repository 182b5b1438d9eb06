# A seeded trial for the gateway

**The problem.** Model testers kept finding one more way for a site to fail one call. Each fix had a test for that way alone, and nothing drew them at random.

**What it is.** `tests/trials/gateways.py` runs the real gateway, record and REST adapter on a loop with a virtual clock. A model of the site stands in for the HTTP session.
A seed draws up to 12 spells of faults: a way, some calls, a chance, and perhaps one file or request. It also draws one file that fails one call for good, pins that are named or counted, take-backs and restarts.
The judge is the site's own list of pins. It excuses only those of a stage with no reply, and counted ones of a release with no reply. Those must be on record.

| code | seeds | failed |
| --- | --- | --- |
| 0.4.0 | 40 | 17: 11 for pins, and 6 for a read that was not handed back within an hour |
| with the fixes for the testers' finds | 100 | 10, from three bugs: [`{}`](bugs/front-with-empty-json-leaks-pins.md), [releases](bugs/one-file-keeps-its-neighbours-pinned.md), [cancels](bugs/refused-cancel-leaks-pins.md) |
| with those fixed | 0 to 3,999, and on to past 6,214 | 1: that last, where a ping was refused |
| with that fixed | 4,500 fresh ones | 0 |

**Options.** The tests' rig with real sockets was not used: its seeds would not repeat, and its timeouts follow the machine's load. A stand-in for the adapter would be simpler, but one of the three bugs was in the adapter. A seed takes about 0.2 s.

**A wrong guess.** The first model of counted pins showed a file as on disk, and pinned it for a second request only later. That failed 61 of 1,600 seeds, nearly all for that reason. It now pins at once, as the simulated site does.

**What it leaves out.** Evictions, pins that expire, the other adapters, and a front that goes away between a cancel or release and the next ping, which no client can see. A restart loses no row of the record.
