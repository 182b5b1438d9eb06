# A node that woke from a pause completed the upload of a file that a redo had removed

**Open.** It is fixed unless the request lands after its node has given it up: the node was killed, or got no answer in time. Nor is it if the campaign has left that place.

A model tester found it on real processes, with rclone and with MinIO.

**How it showed.** A node was paused in its last look at a path. The other holder delivered, and a replacing redo removed the file. The node woke, and the superseded file was back for good.

**Cause.** The node checked its order before that look, and not after. And [a redo aborted uploads](late-upload-overwrites.md) only at paths that it wrote, not at those that it cleared. Folders had both faults too.

**First fix.** The order is checked last, on S3, Azure and in folders. Before a redo looks for an old file, it removes the holders' drafts of it from a folder, and aborts its uploads at a store, where it may list them.
It aborts none where two tasks may share a path, since two that swap names could abort each other for ever.

**Second fix.** A write's only condition is that the path is free, which it is again, so a request that is already on its way lands. The node cannot take the file back: it does not know whether the output was
superseded, or was delivered on the strength of that very file and dropped. So a node whose connection ended during an order names the outputs to the next leader, and to any other until one has lasted ten minutes. The leader
takes the answer to an overdue order for the same news. For each output that is superseded by then, it orders the successor's removals again, once that is delivered and no order for it is under way.
The order goes through the same search for shared files, spares the successor's own paths, and needs no copy of it.

**Third fix.** After a change of path the removal was skipped, since the successor's only copy may be under the old one. The order now lists the successor under each path that it has had there, and a removal that is due passes to the
new route. A dissolved task has no successor, so its last output is put among those that are to leave, under the same conditions as the first time. Both are tested on the leader and on the node, and not on a whole cluster.

**What is left.** The file is back until the node has reconnected, and the campaign shows as done meanwhile. It stays:

- if the request outlives the node's wait for it, or the node ends before it has told a leader. Nobody then sees the write land. Stores refuse a signed request after some 15 minutes, so a second removal that much later
  would do, after every order whose end is unknown. A new leader knows of no such orders, so it would have to repeat all recent removals. That was not built.
- if the campaign has another URL by then. The leader has no route to the old place, and the manual says that nothing is removed there. Nothing was built. Its test in `tests/core/outputs/test_delivery_late_answers.py` is expected to fail.

**Cost.** One listing for each removed file that is large, or at a store that ignores conditions. One new message, and a look for the old files after each late order.

**Tests.** In `tests/storage/export/test_bucket_doubts.py`, the three on a lapsed order, on uploads and on drafts fail without the first fix, and the tester's script held on both stores after it, as did its control.
`tests/storage/export/test_export_revived_files.py` pauses a node of a real cluster while a mock store holds its request, and fails without the second. `tests/core/outputs/test_delivery_late_answers.py` has the leader's side.
`test_a_write_that_is_already_on_its_way_brings_no_removed_file_back`, whose writer tells nobody, is expected to fail.

**Cured** since, by [writing each path once](../write-once.md). The code and the tests named above are gone.
