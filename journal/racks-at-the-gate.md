# Racks at the start gate, and a generation for every start

## The problem

The promises allow the loss of one rack's disks. [The gate](start-gate.md) doubted one witness, and its model rolled back only one. A tester
[rolled back two](bugs/rolled-back-rack-loses-accepted-changes.md), and a finished campaign was gone. The same tester asked that a cluster
[resume without a dead rack](bugs/dead-rack-bars-restart-with-five-witnesses.md). With three racks, the two cannot both be had.

## Why not both

Racks a, b and c each have a coordinator and some witnesses.

1. All lose power. b never returns. a and c start, with sound disks.
2. At that moment only c loses power, and a's disks are copied. a and b acknowledge more, and then lose power. a comes back on the copy, and b is slow.

a and c start with the same bytes in both. The second needs only that commits go on without one rack, which is promised. So they must wait in both.

## Options

| option | result |
| --- | --- |
| Doubt one witness, as before | The model loses an entry with four, five and six witnesses, two of them in one rack |
| Doubt a rack only if the witnesses' marks differ. In the tester's roll-back they do, and with a dead rack they do not | Tried in the model, which finds the second history above |
| Serve, and stop when a late witness shows a later mark | Not built. Wrong answers have been given by then, and both branches hold acknowledged entries |
| Doubt the restarted witnesses of whichever rack has the most | Chosen |

The racks are those that outputs go by, drawn by the same function from `cluster.toml`. So a cluster on one host with no racks still doubts one node, and starts as before.

The model takes `rack`. With two witnesses in it, four and five witnesses are in the tests. Six passed once, in 147 s on a busy machine:
`python -m bench.consensus model --witnesses 6 --rack 2 --generations 1`. It also takes `all_old`, for coordinators that are all rolled back.

## A single coordinator

The model sealed the witnesses at every start, and the code only at a change of roster. So [a replaced coordinator was not fenced](bugs/paused-single-coordinator-is-not-fenced.md).

| option | result |
| --- | --- |
| Witnesses refuse lower epochs | Not built. It is a second seal beside the first, with a stored field of its own |
| Compare each answer's mark with the log | Not built. Both copies would go on until one happened to be behind |
| A new generation at each start | Chosen. It is what the model checks |

Two things followed. Copies that start together choose the same number, and no majority of coordinators tells them apart. So a witness says who asked first, and a start needs over half of them.
And a late witness's mark is now always of an earlier generation. It still condemns the log, but only if the start could not vouch for it. Otherwise the replaced
coordinator's last entry, which nobody was told of, could bar its successor.
