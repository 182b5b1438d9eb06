# Random sites, and the strongest window

The scheduler met twelve targets that it had been developed on, and lost weeks on other sites. A table
of further cases would be tuned for in turn, so `bench/sites.py` draws sites from a seed. Seeds 0 to 99
are for development, and 1000 to 1199 are kept for the verdict.

## The generator

A site has to simulate in seconds, and keep the ratios that make scheduling hard: the buffer beside
the archive (1% to 3%), the buffer in files (600 to 1,800, and 0.4 of that when tight), and a task's
run beside the time in which the drives fill the buffer. 60,000 files and a pass of 14 to 28 days do
that. On 300 sites the first release took a median of 13 CPU-seconds, and a tenth took over 25.

Run times are capped so that running tasks alone hold the buffer for at most 0.3 of a pass. Much-read
files take at most a twelfth of it. Nothing else is arranged for a site to be feasible.

| rival, on 300 sites | finishes within the promises | days / bound: median | 90% | worst |
| --- | --- | --- | --- | --- |
| the model | 292 | 1.08 | 1.40 | 19.1 |
| the first release | 297 | 1.12 | 1.55 | 5.5 |
| `window-keep` | 107 | 1.12 | 2.01 | 4.1 |
| `window` | 50 | 1.07 | 1.89 | 3.3 |
| `window-fullest` | 49 | 1.08 | 1.91 | 3.3 |
| `window-in-step` | 48 | 1.07 | 1.91 | 3.0 |

The model ran out of CPU time on eight sites, and the release broke one of the referee's rules on
three. Of the 290 that both finish, the release is over 3% behind on 98 and the model on 27, so
neither is a yardstick alone. The bound ignores bad releases, slow pools and second reads, which is
why the best rival is often far from it. The windows mostly break promise 1 where tasks share a file.

A rival can end one campaign early by starving the rest. So a campaign's end is compared only with
rivals that end the whole site within 3% of our time.

## The window

An earlier model gave 86.4 days on `helix` for a window whose library mounts the fullest queue first,
against 104.5 for ours. We could not reproduce that. At 200,000 files, seed 1:

| each campaign's part | the library mounts | requests join a mounted visit | days | reads of each file | mounts |
| --- | --- | --- | --- | --- | --- |
| equal | the oldest | no | 103.8 | 1.44 | 48,135 |
| equal | the oldest | yes | 103.8 | 1.44 | 48,108 |
| equal | the fullest, in bytes | no | 104.5 | 1.40 | 77,527 |
| equal | the fullest, in files | no | 104.7 | 1.41 | 76,510 |
| equal | the fullest | yes | 97.5 | 1.35 | 38,333 |
| **by its size** | **the oldest** | **no** | **82.4** | 1.15 | 34,597 |
| by its size | the oldest | yes | 82.4 | 1.15 | 34,586 |
| by its size | the fullest | no | 100.5 | 1.38 | 70,279 |
| by its size | the fullest | yes | 93.5 | 1.34 | 34,816 |

We had expected the library's rule to decide. The loss is in second reads, though, and those come from
windows that pass a dataset at different times. Parts in proportion to size keep campaigns that list
their files alike in step. Fullest-first works against that: the small campaigns' thin queues wait,
and they end with the large one. At the full million files the best variant takes 84.1, 85.2 and 83.5
days on seeds 1 to 3, and fullest-first 107.1, 107.1 and 106.8. The best is the baseline to quote. It
still removes files that tasks need, and depends on the lists being in the same order.

`bench/alternatives/windows.py` has the others, but for the one that counts files. They ran at bde170e.
