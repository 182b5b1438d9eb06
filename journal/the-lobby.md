# Sent files wait in a lobby until a campaign names them

**The problem.** A file is sent before the submission that names it, so it must be stored before anybody knows whether it is wanted.
In 0.4.0 it became a blob at once. A model tester's script [filled three disks of 400 MB](bugs/sent-files-fill-every-coordinator.md) with 322 refused submissions.
Another showed that followers [dropped such a file too early](bugs/sent-file-is-dropped-within-its-day.md).

Only the last option was built. The others lost on paper.

| option | why not |
| --- | --- |
| Refuse files once a reserve is reached | The cluster lives, but one owner's loop bars everybody's `send` and `map` for a day, and then until a checkpoint |
| Remove a submission's files when it is refused | Two callers may send the same bytes, and one who mends a typo would have to send again. And to remove a blob safely on all coordinators needs a protocol |
| Keep the file on the leader alone, as an upload | The API promises a day, also across a failover |
| **A folder of its own on each coordinator** | chosen |

The log never relies on a file in the lobby. `obtain` and a `Hold` copy it among the blobs, checking its sum, before any record names it.
So each coordinator may empty its lobby by itself, with no checkpoint and no word to the others. The worst that follows is a 404, "send it again".

The lobby takes an eighth of the free room at most, and 2 GB. Past that, the sender who has the most loses the oldest file, so a flood costs nobody else anything.
A quarter looked too much for the tester's disks, of which a coordinator needs 200 MB free to start.
A file's name holds its sender and its time of change gives its day, so a restart forgets neither.

A hard link would have saved the copy. But then one bad sector would spoil both, and mending the blob would find the same bad bytes again.
