# One deleter for each copy

## The problem

The first promise rested on one function, `Buffer.verdict`. Two later mechanisms deleted beside it. Model testers showed 20 faults on real processes at `81d249f5`.

| deleter | went by | so |
| --- | --- | --- |
| the leader's review of mirrors | heat, room and drains | the last copy within reach went once fewer than 8 tasks claimed it |
| a node, for its mirrors | room | new reads pushed out the only copy of a file that 70 tasks claimed |
| the list of online files | any failed read; one name's claims; one poll | sound, claimed files were released, and others stayed for good |
| `library check` | nothing | a file went under its task |

## Mirrors

| design | verdict |
| --- | --- |
| remove mirrors | *Computed* earlier: 20,000 new pilots wait up to 32 minutes for one calibration. Not needed, so not measured |
| book every mirror like any copy | Every proof against gridlock would have to count copies that no task frees. Not built |
| promote a mirror as soon as the original's node is away | A restart of 5 s would change the original, and void all tasks that read it in place. An existing test forbids that |
| **ask the verdict; book a mirror only while it must stay** | Chosen |

A mirror that the verdict lets go is *spare*. Its room counts as free, and the leader lets its node drop it for any other copy. One that must stay is *kept*: its bytes are booked, and its node may not drop it.
A kept mirror becomes spare again when an ordinary copy is within reach. Otherwise it is promoted: once the original is given up, or at once if the file is no longer hot.
So the booking lasts no longer than a node's grace, and no proof need count it, as with a copy that moves. A kept mirror whose claims end is promoted too, since only an ordinary delete waits for the log.

The node's own dropping stays, for spare mirrors. Only the node knows that its disk is fuller than its share says. So a mirror can still go in the moment between the original's death and the leader's word of it. The same holds for any spare copy whose delete is on its way.

**The limit took three tries.** Mirrors passed `limit --buffer` by one file while a node was dead.
1. Counting the absent node's copies and mirrors against the limit left the script at 1.1 MB of 1.
2. The next guess was a race, since mirrors were withdrawn one step after the read was booked. They now go in the same step. That left 1.1 MB too.
3. The excess came at the write-off, which forgets what the dead disk holds. Mirrors now leave an absent node its part of the limit, which needs no memory of its copies.

Reads from tape may still use that part after a write-off, since tasks need the room. The cap counts the dead disk all along.

**Readers.** A runner knew only the original's node, and a reader waited for a coming mirror without limit. The worker's client now fetches every mirrored input that is not read in place, and leaves a holder that falls silent.
The leader withdraws a coming mirror from a node that is not up. A bundle's mirrors are thus read at last. Its members now pass through the worker's one process, and that cost was not measured.

The simulator's nodes hold mirrors in `carousel simulate`, and in the trials with `--mirrors`. Those check at each review that no last copy within reach goes.

## The site's disk

The list releases a claimed file only if its size or checksum is wrong, or its entry was corrected.

| fault | rule | what was rejected |
| --- | --- | --- |
| a poll fails | The entry stays, for up to six hours of such polls | For ever: `failed` also means a file that the site has lost, and those would fill the cap |
| two names of a file | Each has an entry, with the inode. The last to leave releases the file | One entry for each inode: under HPSS a file has none before its recall |
| a release hangs | Calls of 200, 16 and 1 files, with 30, 20 and 20 s. A file that fails all three waits apart | A shorter timeout alone: four hung files took all four places |
| a lost node's files | A listed file is polled with no request, so any copy counts | Polling all files so: a leftover copy of a rewritten file would pass |
| a node lacks the mount | An empty root is the node's failure | The tape service opening the file itself: that recalls a stub |
| `library check` | Refused once a tape service has had the disk | Looking at the list first: a claim can come during the check |

Each read costs one more `stat`. Entries from `81d249f5` have no inode, so a second name of such a file is not noticed.
A file that gives I/O errors on every node is no longer recalled anew while it is claimed. Its tasks are held.
A release that cannot be killed still keeps its batch. Neither Lustre nor HPSS was met.

### Four guesses that passed for facts

A model tester then broke four of those rules. Each had acted on something that the list could only guess.

| the guess | what is asked now | what was rejected |
| --- | --- | --- |
| a listed file was fetched by this cluster | Whether a request has found it online since its last recall began. The entry's name records that | Keeping it in memory: a standby would fetch a lost node's files again |
| equal inode numbers mean one file | The disk, for both paths, at the moment of the decision | Storing the device too: its number differs between machines, and an inode's number is used again |
| a file whose poll fails takes room | Its blocks, once its polls have failed for a minute. A file that has come is released at once, since no recall is under way | Dropping the entry after a minute: a late file would stay for good. A new word for "lost": sites' own scripts would not print it |
| a call of 30 s hangs on one file | Up to eight later calls, for one file each. The call hangs if one of them ends first | A longer timeout: it moves the cliff, and delays the neighbours of a hung file. Learning the site's pace: the first lesson costs three killed calls |

The first version of the probes failed its own test. A killed call had already released the sound files, so the next call named only hung ones, and no probe ended. The sound files' entries waited for it.
Entries that need no release now leave before the call. Files also wait outside a full lane, so a slow site gets larger calls. Only a failed call moves a file to a smaller lane: a failed poll once did too.

The minute alone would have let a long outage of all polls pass the cap. So before the first recall into lent room, its lenders are polled once more. If one answers, the recall waits for its room.

Costs:
- Each recall renames its entry once more. That was not measured.
- An entry of `81d249f5` has no mark, so hpss.sh fetches its file again if its node is lost.
- The cap can be passed by a file whose polls fail for over a minute, while other files' polls work, and which then comes. It counts again at its next poll, and is released. The list cannot tell it from a lost file, and the other choice stops all work.
- Each capful of lost files holds up other reads for up to 90 s, also after a restart.
- A call in which every probed file hangs keeps its place for three minutes, or five in the second lane. Its alarm comes only then.

### A task's way to the archive

An `in_place` input is a symbolic link under a read-only mount. A program that `srun` starts sees only the link.

| design | verdict |
| --- | --- |
| refuse a worker whose machine can write to the root | `init --archive --site-buffer` could then run no worker, since the tape service on that machine must write there |
| an empty file or a dangling link under the mount | The first gives wrong results, and the second breaks programs that only read |
| **a link to `/proc/RUNNER/root/` and the input's own path** | Chosen, where the machine's mount is writable |

That link leads to the read-only mount. Elsewhere, or resolved as text, it leads nowhere or to itself. It never names the archive.
The first version covered a folder and its subfolder in turn. The inner input then followed its new link to an empty mount point, and read as empty. The test found that, and only the outermost folder is covered now.

## An old check vouched for present bytes

| place | was | is |
| --- | --- | --- |
| a private copy | trusted for 30 s | summed for each task |
| a file read in place | trusted for 100 times its sum's duration | summed for each task |
| an attempt that changes runner | stamped anew, with no sum | keeps the stamps that were taken before the sum |
| a function's sent files | shared by all calls | compared before each call. A change brings a new runner |
| a pin that failed its checksum | forgotten, so the rot was pinned as the truth | the leader records the first sum, and later reads must match it |

The sums cost about 13 CPU-ms for each 100 MB that a task is given, by an earlier measurement. A short task that reads a little of a huge shared file in place pays that in full.
Making sent files read-only was rejected: a script may edit its copy, and a function should give the same results. Comparing times was rejected, since a Lustre scratch has whole seconds.
The first sum could not go in the list of online files, since a plain folder has none. Recording every file's sum would cost a record for each read, so only rot is recorded.
Rot that comes while a file has no pin and no checksum cannot be known.
