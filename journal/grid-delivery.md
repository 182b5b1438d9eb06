# Delivery to grid storage

## The problem

A model tester in the role of a production manager ranked this gap first: outputs could reach only a folder or an object store, with one identity for all.

## What XRootD 5.9.2 does

Asked with curl, before any code was written:

| request | what happens |
| --- | --- |
| `PUT` with `If-None-Match: *` on a file | 201, and the file is replaced |
| `MOVE` with `Overwrite: F` onto a file | 201, and the file is replaced |
| `MOVE` to `m%20b` | the file is called `m%20b`, while a `PUT` decodes its path |
| `PUT` to `q%3Fb` | the file is called `q` |
| a redirect for `y%2541` (found later, by a test) | its `Location` has `y%41`, so a client that follows it asks for `yA` |
| `HEAD` of a folder; of a path under a file | 200 with a size; 500 |
| `Expect: 100-continue` | `100 Continue` with `Connection: Close`, and the connection stays open |

## Decisions

**A draft and a move.** A plain `PUT` is the grid's custom, but it truncates what is there, and a cut-off one stays at its path. A late
`PUT` from a paused node would then destroy a file whose other copies were dropped. Each write therefore has a draft with a random name, which no other request
can touch once it has been checked. A late `MOVE` can only put the same output's whole file in its own place. Paths that two
outputs could share need a server that honours `Overwrite: F`, which is probed, as for object stores. The price: a draft cannot be cleared by another node, and a server
that forbids renaming cannot be used. From memory, EOS in front of CTA is one.

**The site's Adler-32 in place of reading back,** for a draft only. It guards against accidents in bytes whose SHA-256 was checked as they were sent. A file that is
there already is still read through: Adler-32 is too weak to say that another's small file has our content.

**How a name is spelt in a move is probed,** with a name that has `%40`. To send only what needs no quoting would have refused spaces, which tasks' names often have.

**Credentials belong to the operator.** The first sketch had `token_file` in the campaign. Any owner could then have had a node send any local file, such as its own token,
to a server of their choice. A name for a credential is not enough either, since the token would still go to any URL. An `[[endpoint]]` ties the two, and the campaign needs no new key.

**Wrong guess: aiohttp.** The first client used it, and every upload failed: its parser refuses the answer that follows XRootD's `100 Continue`. Uploads must wait for that line,
or a redirector gets the bytes. By their source, urllib3 does not wait, and botocore's connection waits only a second. So the request's head is written by hand, and `http.client` parses the answer.

## root://

**Replaced** by [a resident client](routes-and-locks.md#a-resident-client).

The same drafts and moves, over a second set of calls. They run `xrdfs` and `xrdcp`, as the tape back end does: the Python bindings would be a compiled dependency for everyone, and take their
credentials from the process's environment, so that one node could not have two. The price is a process and a login for each call. `xrdcp` reads a source called `*.meta4` as a list of other URLs, so that is turned off.

## Cost, and faults on real processes

One run each, at a load of 40 to 60, with three storage nodes and XRootD on loopback, with TLS and tokens. Seconds from `amend` until `done`:

| | folder | `davs://` | `roots://` |
| --- | --- | --- | --- |
| 80 tiny files in 8 outputs | 0.13 | 0.7 | over 100 (68 files) |
| 8 files of 50 MB | 0.51 | 1.04 | 38.5 |

One `xrdfs` takes 25 ms there. But after every 30 or so, all that start wait 5 s, with one thread, in `poll`, before they connect. That looks like the machine's resolver dropping a query, and was not confirmed:
scripts outside a node did not show it. Either way, a process for each call is the wrong shape for small files. A resident client for each endpoint would cure it.

With seven drafts under way over `davs://`, XRootD, two storage nodes and the coordinator were killed and started again. Each file then stood with the right bytes, and no draft was left. Over `roots://`, with one draft under way, the same held, but a test file was left: those have random names and no note.

## Waiting for tape

The first plan had a new durable state, between delivered and dropped. Every reader of the delivered flag would then have had to choose between the two: `drop`, intermediates,
`outputs --delete`, verdicts of loss, restores. Instead *delivered* comes later. An output that waits for tape is simply still owed, and the order that delivers it is
repeated until the node answers that it has arrived. No record and no flag is new, a new leader needs nothing, and a file that the site loses before archiving is written again.
The price is that a manifest, and so a catalogue, hears of a file only once it is on tape. Likewise, an output whose two copies are lost while it waits counts as lost, though the site may have it.

A repeat must not read the file, which may be a recall by then. So the path must have `{output_id}`: whatever is there came by a move of a checked draft. The site's size and Adler-32 are compared once more at the end.

`{dataset}` is the first part of a path that can change for an output, by `inventory correct`. The tombstone then named a path with no file, and the file stayed. So with such a template, `collect`
first passes over the manifests, a page at a time, and removes the doomed files that they list at other paths. To hold the dataset in each commit would cost every campaign for a rare case.
A file that was written under the old name and never listed still stays.

## A cursor over the manifests

It now [runs through every destination](routes-and-locks.md#one-cursor-for-all-destinations).

The catalog's own manifest has neither Adler-32s nor an order of delivery, and adding both would cost bytes for each of 200 million files. The manifests at the destination have both, with rising numbers.
A client could read them itself, but would need the destination's credentials and mounts. So the leader gives a node the order that a restore already uses, and passes on the answer. A poll with no news is answered from the
catalog, which has the last number. One with news lists the whole folder: a manifest every 5 s for ten weeks is 1.2 million names, so that folder will need levels.

## A connection after a refusal

A test of cut-off uploads failed under load only. XRootD closes a connection after a 404 without saying so, and the client reused it if that end had not yet arrived.
The delivery then counted as an outage, and was tried again later. Only a connection whose last answer was a success is kept now.
