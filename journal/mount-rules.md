# Keeping pace at a site that chooses its mounts

## The problem

CTA mounts a cartridge only for 500 GB, 10,000 files or an old request, and an idle drive goes to other users. The gateway had requests
open for only as many cartridges as it had drives, so each small visit waited out the age alone. Our own site mounted at once, and
hid this. It now has those rules, with an age of an hour, and lends each idle drive out for 15 to 45 minutes. With the gateway kept to its
drives, `sparse` then took 2.75 days, against 0.84 from the library.

## Two changes in the leader

A visit gets at least 500 GB on order, even before it is mounted. And visits are opened until those that wait would occupy the drives for one
age. That is counted in time, since a fixed multiple of the drives is too few for small visits and wastes buffer on large ones. The rules are
in the drives' model, so the simulator gives each change alone. Days, for 600 cartridges and 200,000 files, one seed:

| | no rules | neither change | 500 GB on order | an age of visits | both |
| --- | --- | --- | --- | --- | --- |
| `sparse` | 0.609 | 0.878 | 0.837 | 0.660 | 0.628 |
| `helix` | 6.906 | 6.960 | 6.934 | 6.937 | 6.888 |
| `joined` | 6.895 | 7.086 | 6.983 | 6.996 | 6.977 |

"Neither" already has two visits a drive, which the gateway used not to pass on.

## When the gateway passes them on

| option | |
| --- | --- |
| Always | A site with no quota would mount a hundred cartridges for someone who had agreed on 24 |
| When a key says so | The default would be three times too slow at CTA |
| Learn the age from the waits | Not built. Our own queue is part of each wait, so the estimate would feed itself |
| Once the site has kept one visit waiting | Chosen. It costs about six minutes, once, and a site that mounts at once never sees more than `drives` |

The API does not say what is mounted, so a visit counts as served while its files keep coming. One that has run dry may have been unmounted, and
asks for 500 GB again. Waiting visits cannot take the half of `staged_bytes` that feeds the served ones, or they would starve them into an unmount. A
waiting visit is overdue only if it has a drive, or a request newer by more than the age has been served.

## On a real cluster

`bench/site_pace.py`, on a VM that was loaded well past its 32 cores. Days from the library, and through the gateway, on three fresh seeds:

| | | | |
| --- | --- | --- | --- |
| `helix` | 3.642, 3.621 | 3.603, 3.673 | 3.556, 3.537 |
| `joined` | 3.550, 3.546 | 3.621, 3.576 | 3.528, **3.951** |
| `sparse` | 0.887, 0.900 | 0.812, 0.818 | 0.844, 0.908 |

The age alone is 0.042 days. The bad seed, run twice more, gave 3.53 with 447 mounts and 3.78 with 914. In the slow one the three campaigns had been accepted
minutes apart, smallest first, and the drives were all in use until near the end. The simulator makes 828 mounts for that order and 321 for a joint start, with or
without the rules, which then cost it 2.4%.

That was a wrong lead: small visits cost 1 to 2%. On a quiet VM, three staggered runs were 5, 7 and 18% late, and all lost their time after day 3,
with 6 to 10 drives empty. That is when `skim` ends. A dump of the gateway's visits showed a dozen with exactly two reads on order. They had been begun for
`skim`, and went on to pay others' debts; a campaign that has ended has no window, and orders are sized by the window. The library keeps a cartridge
mounted for a while, and the simulator refills an order at once, so neither minded. A site unmounts when its queue is dry, and each pair then waited an
hour. Such a visit now passes to the campaign that it feeds most. [performance.md](../docs/reference/performance.md#tape) has the result.

Queueing ahead has a price of its own: a campaign that arrives a moment after another finds an hour of visits already ordered, and needs those cartridges again.
In one run of `sparse` that made 1,463 mounts for 1,200 cartridges.

## Serpentine tape

One function now times a move for the drives, the simulator and the forecast, on numbers or arrays. Its serpentine costs are CTA's. They only rank reads there,
and are negative for a short step over the middle, so a locate is given its base cost at least. Reading a tenth of each cartridge takes three times as long as on
linear tape, and `plan` is within 3% of the simulator. Nearest-first ordering would recover up to 1.8 times of that, by the same formula. It was not built: a site does
it by itself, and a forecast would have to repeat it for every cartridge. So `plan` errs towards late at such a site.
