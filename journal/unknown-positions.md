# Files with no known cartridge or position

## The problem

WebDAV, XRootD and S3 give no cartridge and no position, so an inventory needed the site's administrator. The ways round it were slow, with no alarm.
One made-up cartridge gave 0.55 GB/s of 6.61, since a visit is one window. A made-up cartridge for each file gave 0.68, since only 48 visits are open.
The target was 85% of the rate with positions, for Helix at the simulated site with mount rules.

## The choice: made-up cartridges of the right size, in the right order

A second kind of visit, with its own budgets, was not built. Some 30 modules of the core key on cartridges, and the proof against gridlock would have had a
second case. Instead the leader fills in what a listing leaves out, before it is stored (`inputs/unplaced.py`). Files with no cartridge are cut, in their probable
order of writing, into *tranches* of a cartridge's size. So 24 neighbouring tranches lie on some 24 cartridges plus the width of the stripe,
whatever that width is, and nobody has to know it.

The scheduler changed in one function: `spread` keeps tranches in their order, where it shuffles cartridges. No record or stored format changed.
A guessed position is marked by an `order` of -1, so a later listing can replace it without looking like a repack or a rewrite.

## What each part gains

`bench/alternatives/tranches.py` has the real scheduler and drives in virtual time, with a model of the gateway. These figures are from its first draft, on `helix`
with 2,000 cartridges of 6.7 TB, 200,000 files and seed 1. With positions that takes 22.62 days. "Share" is the part of `staged_bytes` (38 TB) that the windows get.

| tranche, TB | sweep | share | by time: days; GB a mount | by name only |
| --- | --- | --- | --- | --- |
| 10 | shuffled | 3/4 | 27.35; 278 | 27.72; 275 |
| 10 | in order | 3/4 | 24.52; 869 | 27.29; 322 |
| 10 | in order | 1/4 | 44.11; 318 | |
| 10 | in order | 1/2 | | 29.55; 230 |
| **10** | **in order** | **7/8** | **24.25; 978** | **26.82; 365** |
| 10 | in order | 1 | | 26.53; 391 |
| 20 | in order | 7/8 | 24.93; 653 | |
| 6.7 | in order | 7/8 | 23.92; 1,317 | 26.21; 431 |
| 5 | in order | 7/8 | 25.14; 1,513 | |
| 3 | in order | 3/4 | 32.56; 1,639 | 25.45; 597 |
| 1.5 | in order | 3/4 | | 26.13; 742 |

- **The order of the sweep** gains 10%. Shuffled, each tranche opens eight cartridges of its own.
- **The size** errs safely upwards. Tranches of half a cartridge reach fewer cartridges than there are drives. So it is `cartridge_bytes`, or 10 TB if that is not given.
  By name alone, small tranches win, but only because Helix writes four streams side by side. That would be tuning to Helix.
- **The share** stops at 7/8, which leaves room for requests and for files that are being fetched.
- **Every visit to a tranche gets a window**, and not only those that have one of our drives, as in the table. That costs `helix` 0.5% (24.37), and takes
  `sparse` from 1.54 days to 0.83, against 0.79 with positions: its small queues must age at the site side by side.

The gateway also polls all of such a visit's requests each time, since files come in any order. It stays patient, since any file may need a mount. It never
holds an `UNAVAILABLE` against a whole tranche.

## A wrong lead

The first real rehearsals had 300 cartridges and no times. They took 4.15 days with the gateway and the sweep unchanged, 4.13 with deep windows, and 4.15 with
the ordered sweep too, against 3.64 with positions. So the target seemed met, and both changes useless. But on so few cartridges 24 shuffled tranches overlap anyway,
and the run with positions loses 8% in its last round. Only a longer archive showed the difference, and the benchmark's default is therefore 1,200 cartridges.

There the real cluster reaches 91% by time, with 602 GB a mount where the model has about 900. That gap is not explained. By name alone it reaches **83%, which misses the target**.

All of that loss is mounts: 27,000 of about 205 s, with their seeks, are 2.65 days of 24 drives. The target needs some 345 GB a mount. These were tried on a fifth of Helix, by name alone:

| | days | GB a mount | of the rate with positions |
| --- | --- | --- | --- |
| model | 16.23 | 342 | 85.4% |
| model, windows topped up by a tenth instead of a quarter | 16.12 | 357 | 86.0% |
| model, told that a cartridge holds 6.7 TB | 15.99 | 381 | 86.7% |
| real, told so, 4,000 times as fast as life | 16.67 | 298 | 82.1% |
| real, told so, 1,500 times as fast | 16.02 | 376 | 85.5% |
| real, not told, 1,500 times as fast | 16.40 | 324 | 83.5% |

So much of the gap to the model is the rehearsal's pace. At 4,000, a tenth of a second is 400 s in which a file that has been read still takes up its window.
The real runs are compared with one at 4,000 that had positions, which may flatter them by half a point. Smaller top-ups were not taken: 0.7% is not worth twice the requests and polls.
Taking a name's letters for a stream, and reading the streams side by side, would suit Helix. It would cost far more where a hundred such names were written one after another, and was not built.

## The scan

- It is one more call of the gateway's adapters, `listing`, so it has their credentials, redirects and errors.
- XRootD is listed through its HTTPS door, which the gateway needs anyway. `xrdfs ls` would log in for each folder.
- XRootD 5.9 does not quote names in its listing, and rclone does, so `a%41` is either itself or `aA`. The first such name is asked for as it stands, and the
  server's echo decides.
- Adding files as they are found would keep a broken scan's progress, but would order them by folder: the 83% above. So the listing goes to disk in sorted runs, and
  then to the leader in ranges of time.
- A known file whose size has changed does not refuse the scan, since a file that was being written would then block every later one.
- `inventory add` of 2 million files with positions, alternately before and after, in seconds of CPU on a busy machine: reading took 1.80, 1.68 and 1.67, then
  1.28, 1.88 and 1.78. Comparing took 1.81, 1.85 and 1.93, then 2.04, 1.93 and 2.00. With no positions they take 7.8 and 4.5.

## Bugs on the way

- A file that was listed both with and without its cartridge got a second copy that did not exist. Random listings, each added twice, showed it.
- A scan added files again that the inventory knew without their leading slash. A tester found it, and also the next.
- A correction with no position kept the old one, so two files that had grown overlapped. The old position now stays only as a guess.
- A row that gave the place of a guessed second copy was at first kept as the second. The same listing then meant something else the next time, so that was taken out.

## A small archive

A model tester's script has 24 cartridges of 400 files on 24 drives, and gives only names. In its first half hour the site read 3.31 of 7 GB/s.
A small archive was cut into two tranches a drive, so the 24 that were open lay on 12 cartridges. With one a drive it reads 6.61, as with positions.
The table above had already shown that half a cartridge is too little. Helix hid it, since its stripe is eight wide.
