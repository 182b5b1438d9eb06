# Drawing the sweep

The page must show 6,000 cartridges, 24 drives and 100 campaigns, load nothing from elsewhere, and
share its charts with the report of a simulation, which is a single file.

## Choices

Only the chosen design was built.

- **Plain scripts on canvases.** A chart library would have had to be copied into the package, and
  draws neither the ring nor the drives' timeline. Scripts without modules can be served one by one
  to the page and pasted end to end into the report. A full redraw at Helix's size took 30 to 33 ms,
  and 70 ms once on a busier machine. It happens every 2 s, so nothing is cached.
- **The map and the carousel are one picture.** Cartridges fill a ring in reading order, spoke by
  spoke, with as many tracks as keep the cells square. That works from 10 cartridges to 6,000. It
  needs the scheduler to keep finished cartridges in their places; otherwise the window would stand
  still at twelve o'clock.
- **Shared files are split.** A file counts for every campaign that claims it, so a plain stack could
  stand above the cap while the cap held. The stack is scaled to the space really taken, and the
  table gives each campaign's whole claim.
- **Short mounts are merged in the report**, to at most two bars for each drive and pixel column. The
  per-campaign window's 46,003 mounts then make a file of 1.3 MB, and show as a colour of their own.

## What the screenshots showed

The browser tests passed before any of these was noticed.

- The labels of "all drives" and "the deadline needs" lay on each other and on the rate, just when
  the deadline is tight. They moved to the legend.
- On a small trial cluster, drives that could do 117 GB/s flattened 4 kB/s to nothing. The scale now
  follows the rates.
- A baseline's buffer chart sat at 400 TB beside a peak of 174 TB, because its samples counted reads
  as soon as they were ordered. The live scheduler's samples also include reads on the way, and the
  page now says so.

## Lost quorum

Only a leader has figures, so no figure can say that there is none. Every coordinator therefore
answers `/metrics` for itself, and the alert is that none of a job's coordinators says it leads. The
other rules drop the `instance` label, or each change of leader would restart their clocks; the
tests change the leader 12 minutes before they look.
