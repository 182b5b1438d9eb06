# The gateway to a site: at most once, on the record, and in several processes

## Stage and release cannot be repeated

The Tape REST API has no idempotency keys and no listing of requests. In the servers' source, a second
stage adds a second pin, and an EOS release ignores its request id and lowers a shared count. The
discovery document does not say which server it is.

| after a lost reply | if the site had done it | if it had not |
| --- | --- | --- |
| release again | on EOS, another user loses their hold | right |
| never release again | right | our pin stays until it expires or is evicted |
| stage again | one orphan pin a file | right |
| never stage again | the files never come | the files never come |

So a stage is repeated and a release is not, and both cases stay on record for `carousel library pins`.
Each call is fsynced as an intent first, in SQLite, so that a crash looks the same as a lost reply. The
record is the gateway's and not the catalog's: the gateway outlives leaders, and the catalog would carry
three more entries for every file. The price is that losing the gateway's disk loses the list.

A test wipes the disk in each dialect. Every file still comes, and at most `staged_bytes` stays pinned. The simulated EOS and
StoRM evict those files under pressure, but dCache keeps a pin for as long as it is asked to, which was two days. A staged file
waits only minutes for its copy, and one that has gone is staged again, so we now ask for four hours. The leader
could keep the request ids for the next gateway. That was not built: it needs a new message, and without the rows
a second release on EOS could take another user's hold.

Reading EOS's `TapeRestApiBusiness.cc` changed the design twice. A file evicted between two polls does
not look queued for ever, as had been feared, but gets the error "File not requested with request ID", so
no timeout on a wait for tape is needed. And `error` can come with `onDisk: true`, so being on disk wins.

## One process is too slow

The movers of this section and the next have since [given way to nodes that fetch](nodes-pull-from-tape.md).

The first gateway copied every file itself. `bench/tape_gateway.py`, with 500 MB files to 6 storage nodes
on a shared 32-core VM:

| | GB/s |
| --- | --- |
| in the gateway's process (`--movers 0`) | 0.82, 0.85 |
| in up to 16 child processes | 4.75 (32 files), 4.18 (96 files) |

Helix needs 7 GB/s, so the children stayed. They are
started on demand, and end with their input pipe. Having storage nodes pull from the site would take the
gateway's machine out of the path altogether. It was not built, since it puts the site's credentials on
every storage node.

## What a mover costs

That benchmark had no TLS. With it on both legs, on a quiet VM, the same gateway moved 0.9 GB/s; why so
little was not found. In a mover's profile a third of the time was in libc, mostly copying: uvloop joins
records, aiohttp slices and joins them, and we joined them again for the sending thread. One mover, on a busy
machine, one run each:

| core-seconds a GB | without TLS | with |
| --- | --- | --- |
| aiohttp (`--movers 0` still copies this way) | 1.50 | 2.58 |
| the same, with malloc told to keep its memory | 1.49 | 2.79 |
| the same, with a read buffer of 1 MB | 1.52 | 2.69 |
| `urllib`, in the thread that sends | 0.60 | 1.93 |

So large files use `urllib`, at the price of a second way to download, and of a lock between a stream's pieces and
its signs of life. Small files keep aiohttp, for its open connections. That gave 7.4 and 8.2 GB/s without TLS,
and 3.7 in a run that waited for the host. With TLS it gave 4.3 at best, on a machine that also encrypted for the
site and decrypted for eight nodes.

At 3 cores for each GB/s, one machine has no margin for Helix, so movers can also run elsewhere. They already
spoke JSON lines on their standard streams and ended with their input, so ssh carries them with no new listener or
secret. A dead machine has no copies and would draw them all, so a mover says that it is ready before it gets an
order, and a machine that fails is shunned. Its rate across machines has not been measured.

## What went wrong

- gfal2 had been seen to fall back to HEAD when PROPFIND is refused. Over `davs://` it did not, and
  `gfal-copy` failed, so the simulated site answers PROPFIND.
- The first rehearsal with faults failed the referee: three tasks "committed without their input". A lost
  stage reply had left a pin, the file stayed in the site's cache, and a later copy needed no tape. The
  cluster was right, but a trace has no row for such a copy. Inventing a read would have bent the trace.
  In rehearsals the site now reads such a file again (`--reread`), which can only cost time.
- A file that a poll did not list was at first staged again at once, which would pin it twice and record
  nothing if the site was only slow to list it. It now gets ten polls, and then a row in the record.
- The gateway was written from notes on the reference document. Reading the document itself, and dCache's
  `BulkService`, showed five misreadings. `LOST` is about one file, and three of them had condemned a
  cartridge. `UNAVAILABLE` may be a disk server's reboot. An `error` beside a locality is only about
  archiving. Some dCache releases answer too many files with 403, which was waited out for ever as a bad
  token, and an outage of the bulk service with 400, which was asked again with no pause.

## Against the revision before

The runs of [the first release](earlier-figures.md#tape) alternated with `ad374cb`.

| `python bench/tape_gateway.py ...` | GB/s | the gateway's cores for each GB/s | `ad374cb`: GB/s | cores |
| --- | --- | --- | --- | --- |
| `--files 80` | 3.7, 7.4, 8.2 | 1.1 to 1.6 | 3.7, 4.8, 5.0 | 2.8 to 3.0 |
| `--files 64 --tls` | 2.2, 3.9, 4.3 | 2.7 to 3.2 | 0.9, 0.9, 0.9 | 3.2 to 3.4 |
