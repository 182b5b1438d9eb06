# Routes, locks and one cursor: grid delivery after its first test

A model tester ran [grid delivery](grid-delivery.md) on real processes, against XRootD 5.9. Each find passed with its trigger left out.

| find | seen |
| --- | --- |
| With the default path, tasks `r` and `r/cal` can share a file's path, and XRootD's move replaces | 2 of 32 delivered and dropped outputs were overwritten |
| A redirector lists one data server's part of a folder | `--since 0` gave 6 of 12 outputs, and no error |
| The cursor read only the present destination | after a move and a move back, a follower had 1 of 6 |
| A restore forgot a move | the follower had 12 outputs for 6 tasks |
| `{dataset}` in a path ignored a task table's column, unless the command used it too | files went under the inventory's dataset |
| Both copies were lost while the site archived | whole files on tape counted as lost |
| A site that never archives | no alarm |

Twenty-eight odd names over both protocols held, and so did four rounds of redos, restores and kills with `on_tape`.

## A lock for plain paths

The wrong guess was that `{campaign}` and `{task}` make a path unique. Names can run into each other, and a restore gives a path out twice.

| option | judged |
| --- | --- |
| Require `{output_id}` wherever a move replaces | safe and short, but the default path would not work at XRootD |
| Create the file exclusively, at its path | `root://` only, and a cut-off upload would stand there |
| A lock file, or `mkdir`, with a time limit | a paused holder still moves its file later |
| **Keep the draft inside the lock** | chosen |

A rename does not replace a folder that has a file. So the draft is written in a folder, which is renamed to the path's lock. Its holder then checks that the path is free, and moves the draft out.
To break a lock is to delete the draft in it, after which the holder's move fails, however late. No clock matters for safety. A probe checks that the server spares such a folder.

An object store has no rename. There a path now counts as contested unless the campaign and the task can be read back from it. That flags at least one of any two that clash.

## Redirectors

Asking every data server would still miss one that is down, and a restore cannot tell that the last manifests are missing. So a redirector gets no manifests and no locks, unless its
operator says that it has one name space. As a route it needs neither: with `cmsd` and two data servers, both protocols then delivered 8 of 8.

## A resident client

XRootD's Python package takes its credentials from the environment. So each endpoint has an agent process, which is replaced when its token or proxy changes. Each call passes it a socket.
Seconds from `amend` until `done`, in three alternating runs on loopback, with TLS and tokens, at a load of 70 to 110:

| | a program for each call | agent | `davs://`, in the agent's runs |
| --- | --- | --- | --- |
| 80 tiny files | 6.4, 9.3, 9.9 | 1.1, 1.7, 1.7 | 1.0, 1.3, 0.9 |
| the same at plain paths, which now take the lock | 7.6, 9.3, 9.8 | 1.9, 2.3, 1.9 | |
| 8 files of 50 MB | 2.0, 3.3, 2.6 | 1.9, 2.1, 2.8 | 1.3, 1.2, 31.6 |

The earlier figure of over 100 s did not recur. These runs had a network name space of their own, which fits the guess that it was the resolver.

The 31.6 s is a wait for the server's checksum, and one earlier run had it over `root://` too. The old code met it in the 13th of its rounds.
With `xrootd.chksum max 64`, 40 rounds had none.

## Routes

| option | judged |
| --- | --- |
| Equal destinations, each with its manifests, flags and courier | They would not hold each other up. But `drop`, steps, `collect` and restores all need "delivered everywhere", and each would have had to learn of lists |
| **One destination with routes** | chosen: one node delivers the whole output, and one line lists it. No flag is new, and only a folder's mark is recorded |

Only the second was built. All routes share one `path`, since the catalog knows for each output, not each file, whether its path has its id. A route that is down holds up the rest.
While one waits for tape, the others' files are only looked for at each round, and are read through once at the end.

## One cursor for all destinations

The manifests of all places share one series of numbers, so a reading merges them. It stops at the last number that the catalog has recorded, since a long listing can show a new manifest and miss the one before.
A place that is gone gives an error, with the cursor that skips it.

A restored cluster cannot retract what it listed at a place that it has forgotten. At first it refused a cursor whose manifest it could not find, which missed a move there and back.
A cursor is now text, with a seal of the places that the catalog knew. A cursor with the latest number at any other place passed the same tests, but kept the search. Listing the other place's outputs again on return was judged on paper: it needs a new event, and leaves a window.

## A chain of manifests

A second model tester removed manifests from the middle of a series, on real processes. `--since 0` gave 5 of 6 outputs and no error. With a tombstone gone, a restored campaign
was `done` though one of its files had been collected.

| option | judged |
| --- | --- |
| Consecutive numbers | A late write or a new leader can take the same one ([why that is unsafe](bugs/late-manifest.md)) |
| The catalog counts the manifests | It knows nothing of those since its backup, or of one that an old leader never recorded |
| **Each name has the number of the one before** | chosen: the listing alone shows a gap, and the lines stay as they were |

"The one before" is the latest that the leader knows to be there, so an unrecorded manifest is a side branch, whose lines the next leader writes again. A restored leader writes while it still reads, so each page tells it the folder's last number.
A page ends before a gap, and only the next one fails. Thus a listing that races with new manifests gives no error.
Nothing names the newest manifests, and a restore has lost the only other record of them. That is now a stated assumption, since no fix exists.
Take two histories. In one, the cluster dies after manifest 5. In the other it writes manifest 6, dies, and the destination falls back to how it was after 5. Both are restored from the same backup,
onto empty disks. Every byte that the cluster can then read is the same, so it must answer the same. A pointer to the newest manifest, or a second copy of it, lies at the destination too, and goes with it.

## Names are claimed wherever they are in a path

A campaign claimed its name only at its destination. With a forgotten namesake at another destination, a shared route at rclone, and that one's `PUT`s held back, 3 of 3 dropped outputs were overwritten.
A redo's name was claimed nowhere. Now each member whose path is plain claims the name in it at every place, once for each leader. Paths with `{output_id}` need no claim, so tape routes get no small file.
To treat every campaign after a restore as restored needs no claims, but would send all later outputs at rclone under `redone/` for the cluster's life.

Members now get ready one by one. Before, one redo's folder route that was down held up its whole family.

## Who may use an endpoint

By default only operators. The list of groups is checked when an owner chooses where files go, and not at each delivery, so that editing it cannot strand a campaign's outputs.
