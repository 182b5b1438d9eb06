# What the fixes of 0.3.0 cost together

Release 0.2.0 (`e457525`) and the fixed code took turns, three runs each, on a 32-core EPYC VM that ran nothing else. Each cell is the range.
The rows on bytes were run before [a temporary file came to cause a flush](bugs/lost-temporary-writes.md); their commands make none.

| `python bench/...` | figure | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| `overhead.py` | ms a task, mean | 12.3 to 15.7 | 16.3 to 17.3 |
| | p99 | 19.1 to 22.2 | 21.9 to 23.0 |
| `coordinators.py --warm-up 12 --seconds 12 --rate 20500 --processes 8 --tls --files 1200000` | commits a second | 20,116 to 20,248 | 20,244 to 21,396 |
| | median wait, ms | 143 to 190 | 153 to 353 |
| | p99 wait, ms | 497 to 551 | 658 to 875 |
| | longest gap, ms | 194 to 258 | 211 to 301 |
| | leader's cores | 0.83 to 0.91 | 0.86 to 0.95 |
| | its own memory, GB; mapped | 0.94 to 0.97; 0.21 | 1.10 to 1.18; 0.12 |
| `realjob.py --tls --gb 12 --file-mb 200` | GB/s | 2.58 and 2.75; one run gave no result | 1.95 to 2.30 |
| | CPU-seconds a GB | 6.9 to 7.1 | 7.0 to 9.4 |
| `realjob.py --gb 0.5 --file-mb 0.5` | GB/s | 0.094 to 0.105 | 0.086 to 0.091 |
| | CPU-seconds a GB | 97 to 103 | 119 to 122 |
| `outputs.py --gb 3 --file-mb 250` | fetch, GB/s | 1.16 to 1.45 | 1.40 to 2.04 |
| | delivery, GB/s | 2.9 to 4.3 | 4.0 to 4.8 |

So a task costs 3 ms more, large files move about a fifth slower and small ones a tenth, and the leader keeps its rate with a p99 wait that is some 45% longer.
A rate above the 20,500 offered is a backlog that drained while it was measured. Nothing was done to speed up fetches or delivery, and we take that gain for noise.

On `e6a7087`, where the tracer also [stops every exit](bugs/tied-helper-killed-from-outside.md), `overhead.py` gave a mean of 17.0 to 19.9 ms against 12.8 to 15.4: 4 to 5 ms more in each pair of runs.

The 3 ms are [the worker's flush and checks](cost-of-the-workers-guards.md), and the memory is names and task lists that are no longer mapped. The other differences were not traced to single fixes.
