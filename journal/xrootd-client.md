# One client of XRootD's protocol, so that no program of XRootD gets a token

## The problem

The gateway ran `xrdfs`, and deliveries used XRootD's Python bindings. Both got the token in their environment.

- `xrdfs` [followed any redirect with the token](bugs/xrdfs-trusts-more-than-the-gateway.md), and neither client [read a revocation list](bugs/deliveries-ignore-revocation.md).
- `xrdfs` sends a request again when its connection breaks, and a second release takes another user's pin. The gateway had the kernel kill `xrdfs` at its first line of log, and read that line to guess what had happened.
  That guess had been patched five times, and [two faults were still open](bugs/return-to-a-redirector-is-unseen.md).

## The options

Each was tried against XRootD 5.9.2, with TLS and a properly signed revocation list.

| client | takes a token outside `token_hosts` | logs in at a revoked server | repeats a release after a break |
| --- | --- | --- | --- |
| `xrdfs`, with a token | yes | yes | yes, unless it is killed |
| the bindings with redirects off, with a token | no | yes | as the next row, by reasoning |
| the bindings with redirects off, with a proxy or `unix` | has none | no | **yes** |
| the same, with no descriptor to spare | has none | no | no |
| **our own connection, with a token** | no | no | no |

The Tape REST API is no way out, since `kind = "rest"` already serves the sites that have it. To write GSI and Kerberos ourselves was rejected unbuilt: they are large, and send no secret that a host could use again.

## The design

`storage/xrootd/` has one `Client`, for the gateway, scans and deliveries. The client follows each redirect itself, and chooses one of two ways to each server.

| credentials | way |
| --- | --- |
| a token | our own connection. The machine's credentials never stand in for a token |
| a certificate | the agent, which is a process with the bindings |
| both, or none | our own connection, and the agent at a server that asks for another login |

A failure says what is known: `NotSent`, `AnswerLost` or `ErrorAnswer`. The client never goes back to a redirector, so an error always comes from the server that had the request.

**Blocking sockets, not asyncio.** Deliveries run in threads, and TLS on a blocking socket releases the interpreter's lock. One event loop would encrypt every upload on one core; that was not measured.
The gateway makes each call in a thread, with a client of its own, and closes that client when the call is cancelled. So a cancelled release is not sent later, and no release is sent on an idle connection that is closing.

**The agent cannot connect twice during a `prepare`.** It logs in with a ping, tells the node that it is about to send, and lowers its limit of open files to 3. The library's second connection then fails.
A failure before that message is `NotSent`, and a later one is `AnswerLost`. This needs no log, no temporary file and no dnotify. `test_a_call_that_counts_pins_is_not_sent_again_when_its_connection_breaks` fails without the limit.

## Wrong guesses

- **That the bindings repeat nothing once redirects are off.** The first plan simply deleted the kill. The bindings then sent a stage or a release again after a break, so sites with proxies would have got the old bug back.
- **That an empty environment keeps a token from the library.** The library also looks for `bt_u<uid>` on the machine, and logged in with that. The agent's list of logins now lacks `ztn`.
- **That an answer is text up to its last byte.** The `prepare` plug-in sends one stray byte after its NUL, left from an earlier answer. `xrdfs` had hidden that.
- **That a request which the server puts off is sent again as it was.** A real manager puts off every `locate` with the refresh flag, so a delivery of a name with a space waited without end. The flag now goes only with the first request.
  No test with a played manager had shown that.
- **That a faster client changes nothing else.** Once in 16 files, the look after a move reached the manager before the data server's notice did. The manager denied the file, which was an outage.
  After any move at a manager that denies the new name, the node now asks for a refresh, as it did for names with a space.

## Measurements

One real server on loopback with TLS, and its disk in memory. Four threads deliver through `GridFolder.add`, so each file has its draft, checksum, move and looks.
0.5.0 and the new code ran alternately, three times each. The machine's 32 cores had a load of about 65, so only large differences mean anything.

| | 0.5.0, token | **new, token** | 0.5.0, proxy | new, proxy |
| --- | --- | --- | --- | --- |
| 200 files of 1 kB, s | 9.1, 12.4, 11.0 | **3.0, 2.2, 2.6** | 11.4, 9.4, 9.9 | 12.1, 8.0, 10.2 |
| 4 files of 200 MiB, s | 5.0, 4.3, 4.6 | **3.1, 2.6, 3.0** | 4.8, 4.7, 5.4 | 4.2, 3.3, 3.8 |
| 200 MiB read back, s | 1.2, 1.2, 1.0 | 0.9, 0.8, 0.8 | 1.1, 0.7, 1.3 | 1.2, 1.2, 1.2 |
| the gateway's stage, ms | 168, 201, 131 | **19, 10, 18** | 417, 430, 380 | 404, 301, 342 |

A proxy's deliveries take the same way as before, so their columns show the noise.

A real manager with two data servers, each with its `cmsd`, was tried with a token and with a proxy. Twenty files arrived once each, on both servers, also across a restart of one server.
Stage, a poll of 1,000 files, release and `stat` worked through the manager.

## Costs and limits

- The source gains about 950 lines and loses about 340. The prototype had 88, with no verbs for delivery, no time limits and no agent.
- A gateway with a certificate needs `tape-carousel[xrootd]` in place of `xrdfs`, and starts a Python process for each call.
- With a proxy, a delivery no longer goes back to the manager when a data server fails. That is an outage and is tried again, as it already was with a token.
- Our own connection signs no request, and has no page checksums. TLS and the draft's checksum cover both.
- EOS and dCache were not tried. From memory, EOS's data servers may ask for a `unix` login after a redirect, which an endpoint with only a token refuses, as it did before.

## What a model tester tried

All runs used real XRootD 5.9.2 servers. All but the last were whole clusters, with credentials renewed every 4 to 6 s.

| run | outcome |
| --- | --- |
| 150 tasks, a redo and `collect`, with 14 kills of nodes, the leader and the server. Once at `roots://`, once at `davs://` with `on_tape`, and twice across an upgrade from 0.5.0, with a token and with a proxy | The delivered files were right each time, and no draft was left |
| The same with 3,000 tasks, of which 73 had a file of 70 MB | Likewise |
| 160 files behind a redirector, while a relay cut 129 links with a proxy, and 98 with a token | No file was released more often than it was staged. The 26 and 14 pins that were left were all on record as in doubt |
| 100 tasks, a redo and `collect` at a real manager, whose data servers were paused and killed. Once with `token_command`, and once with a proxy | Each file arrived once |
| A restore in mid-delivery | Every task's file was there |
| One transfer at each of 11 server settings, such as signing, throttling and no TLS, and one of 4.4 GB | All read back whole |

It found [four faults in the scan](bugs/scan-adds-growing-file-twice-behind-link.md#what-a-model-tester-found-in-that-fix), and [revocations that went unnoticed](bugs/connections-judge-certificates-differently.md).
