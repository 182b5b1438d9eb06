# Idle pilots, and a storage node's descriptors

## The problem

A worker opened a WebSocket, a *channel*, to a node for a small file or a probe, and never closed it. The node had no limit on channels.
`bench/pilot_crowd.py` showed the cost with 10,000 pilots: 10,026 descriptors and 1.3 GB on every node. Five questions a second of whether the node is busy cost 0.3 to 0.4 of a core, since the meter read every socket twice for each.

With a limit of 1,024 open files and 1,100 idle pilots, a node exited or took no work. A model tester found that.

## Keeping callers in bounds

| way | verdict |
| --- | --- |
| The node closes idle channels | A close can cross a request, which then fails. Not built |
| **The worker closes its own channel after 15 s** | Chosen. Nothing can cross. The close is not counted as a failure of the node |
| At its limit, the node sends a WebSocket close | Built first, and dropped. The caller's answer starts aiohttp's heartbeat again, whose timer keeps the connection's buffers for 60 s. A request can also cross the close |
| **At its limit, the node asks the longest idle caller to close** | Chosen. A caller with a request under way ignores that. The node hangs up on a caller that is silent for 1 s more |
| Count every descriptor, to keep a reserve | Handshakes, duplicates and plain HTTP would each need books. Not built |
| **Look at the lowest free descriptor number** | Chosen. The kernel gives out the lowest number, so callers that check first never get the top quarter |

The check has to come before the duplicate as well as before the accept. HTTP keeps the duplicate and frees the low number, so a check at the accept alone would let callers fill the reserve.

The tape service and other nodes have no limit, since they are few and their pulls take any time.

## What each change gains

One node with TLS, one run each, on a 32-core EPYC VM under a load of 25 to 50:

| | pilots | memory, just connected | memory, idle | descriptors, idle |
| --- | --- | --- | --- | --- |
| 0.5.0 | 10,000 | 1,331 MB | 1,335 MB | 10,026 |
| idle channels close; at most 2,048, ended by a WebSocket close | 10,000; 20,000 | 603; 765 MB | 609; 775 MB | 26 |
| at most 1,024, asked to close, and with no cycle | 10,000; 20,000 | 300; 402 MB | 296; 385 MB | 26 |
| and `malloc_trim` once a minute | 10,000; 20,000 | 296; 286 MB | **81; 81 MB** | 26 |

A node with 100 pilots has 71 MB. 0.5.0 was not run with 20,000, which is this machine's hard limit on open files.

**Our wrong guess** was that a closed channel frees its memory. aiohttp's heartbeat ties the connection and the WebSocket in a cycle, which waited for a full collection. The C library then kept what was freed.

The meter now reads only channels with a request in the last 2 s, or during the measurement. At first we left out the second kind, and an existing test caught that. With 10 probes and 5 questions a second, the node uses 0.15 of a core, not 0.44. Most of the 0.15 is handshakes.

## What it costs

A pilot that calls after a silence pays for a handshake, and so does the node: 6 CPU-ms. With 200 probes a second from random pilots of 10,000, the node used 0.26 of a core before. Now it uses 0.9 to 1.0, and the slowest probe takes 1 to 2 s, not 0.15.
A worker probes only beside a transfer of over 0.5 s, and that transfer already pays for a handshake after 10 s of silence. So real work should stay far below that rate. That is reasoned, and not measured with real pilots.

## Surviving with no descriptor

The reserve does not help when the whole machine runs out, or when the limit is lowered. We read every place where a node opens something. Then we set both nodes' limits to 3 for 75 s in the middle of a campaign.

| what happened with no descriptor | now |
| --- | --- |
| The search for drafts, the search for damaged databases, and a survey for the leader each ended the node | They start again |
| A copy that could not be opened for its fsync counted as unsyncable for good. The leader was told so, and also of an unchecked copy | The node waits for a descriptor |
| A pull blamed the tape system or the mount | It is the node's own failure |
| A deleted copy was not emptied, so a stalled reader kept its blocks | It is truncated by name |
| A renewed token or certificate was passed over for good | It is read at the next look |
| An output's row stayed though its file could not be moved into place. The node then reported an output with no receipt as lost | The row is removed. Only the run found this, and not the reading |

In the last run, commits resumed 1.8 s after the limit was raised. All 300 tasks committed with no failure, and the audit was clean. The run before that fix had one failed attempt, whose cause we did not record.

A node that cannot save a new share of the cap still only logs that, as on a full disk.

The tests are in `tests/storage/test_descriptors.py`.

## What a model tester tried

Six runs took descriptors from up to three of four nodes at random, for seconds or for milliseconds. Each had 500 recalls, 1,000 commits, a step, a delivery, and the repair after a destroyed node.
No node ended and no task failed. Every output and delivered file was right, and each audit was clean.

In two runs a node logged one output as missing. In the run that was kept, no node had that attempt at the end, so it had not won.
A test then showed one way to that line: a node unlinks an output that the leader has given up, cannot fsync the folder, and keeps the row. The removal now waits for a descriptor. That this was the cause in those runs is not proved.

1,500 played pilots asked each of two nodes every 3 s or so, over TLS, while a campaign committed 400 tasks with no failure and no alarm.
The nodes closed the connection under about 10% of those pilots' requests. One overloaded process played them all, and may have been too slow to close idle channels when asked. That was not checked with real pilots, which retry.
