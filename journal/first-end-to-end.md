# The first whole version

The first version that ran from end to end is commit `84f9ff9`. Later versions are measured against it.

What was seen on exactly that commit, on one 32-core machine whose load was 60 to 120 from other work.
Each rehearsal had three coordinators and three storage nodes, `--files 100000` and
`--time-scale 10000`, and ran once.

| check | result |
| --- | --- |
| `helix` | no violation; efficiency 0.9944 (67.11 days), 6,177 mounts, release lag p99 0.06 s |
| `joined` | no violation; efficiency 0.952 (70.10 days), 32,373 mounts |
| the README's steps on 767 ordinary files, with a cap of a tenth | outputs right, buffer empty, cartridges unchanged |
| `scripts/try-install wheel` and `git` | both pass |

## How it was put together

The messages, the catalog's records and the seams of the core and the log were written first, and each
kind of node was built against a fake of the others. The simulator's baseline policy stood in for the
scheduler in the first real rehearsal. Three things broke when the parts met:

- A NumPy scalar in `status` made the HTTP API answer 500 as soon as a task had run. Every test of the
  scheduler had read the status as objects, never as JSON.
- The first folder of real files was refused. A cap of a tenth, split evenly over three nodes, has no
  room for a file of more than a thirtieth of the folder, and most real folders have one. One node now
  gets a larger share when the inventory calls for it.
- Under load, the leader lost its lease to its own busy loop. See leader-throughput.md.
