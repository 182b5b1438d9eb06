# Leaving a silent leader

Every node keeps one WebSocket to the leader. A leader that is killed closes them, and the nodes
know at once. One that is paused or cut off closes nothing, and commits must still resume within 5 s,
of which the election takes about 3. But a leader at full size may also stall for a second or two
and then carry on, and from a node the two look the same.

## Options

All were run with `bench/link.py --tls --link NAME`: 1,000 nodes, each with a hello that lists 200
attempts. The leader first stalls for 2 s and wakes. Later it is paused for good, and a successor
starts 1 s after. The losers are in `bench/alternatives/links.py`. One run each, on a 32-core VM
whose load rose from about 5 to 60 during the series, so only the large differences mean anything.

| on silence, a node | hellos in the 3 s after the stall | leader's CPU in those 3 s | until all have joined the successor |
| --- | --- | --- | --- |
| `lease`: waits for the 15 s lease | 0 | 0.17 s | 14.7 s |
| `reconnect`: closes after 1 s, and looks for any leader | 295, with the other 705 still to come | 1.9 s | 0.6 s |
| `cold`: after 1 s probes the others, and leaves only for a later epoch | 0 | 0.18 s | 3.4 s |
| `probe`: the same, and keeps a connection to each follower in quiet times | 0 | 0.17 s | 0.6 s |

`lease` misses the target by far. `reconnect` turns a 2 s stall into a longer outage: in two earlier
runs on a quieter machine the leader spent the whole 3 s on handshakes, and had 477 and 708 of its
nodes back. (It and `lease` keep connections to the followers, as `probe` does.) `probe` is what runs.

The `reconnect` run also found a bug in the real link: the leader later dropped old connections as
silent, although their nodes had closed them. Our reading is that under load the close timed out
while it waited for the cancelled reader, and left the socket open. The link now awaits the reader
first.

## What we got wrong

The first design was `cold`, and its first measurement said 0.5 s. We also expected the cost of
reconnecting to be the hellos. A profile of `reconnect` showed it to be TLS: a handshake costs the
server 2.1 ms here (OpenSSL 3.0, P-256), and turning session tickets off changed nothing. That could
not be squared with 1,000 nodes switching in 0.5 s. The benchmark had failed over ten seconds after
its start, while the connections that the nodes had opened to find the first leader were still
alive. With a quiet minute before the failure, the true figure was 3.4 s, and 3.2 s of the new
leader's only core.

So each node now asks each follower for the leader about every 15 s, which keeps a connection open,
and the WebSocket is upgraded from that connection. It costs a follower about 70 small requests a
second and 1,000 idle connections.

## Two smaller decisions

- Silence is counted in ticks of the event loop, not read from a clock. A process that wakes from a
  pause has counted none, so it does not drop every peer for its own absence.
- A storage node writes down the latest epoch that it has seen before it says hello. Without that,
  a restarted node could find a deposed leader first, list its files to it, and obey a delete for a
  file that the new leader's campaigns claim. This was reasoned, not observed;
  `test_a_restarted_node_refuses_a_deposed_leader` holds it.
