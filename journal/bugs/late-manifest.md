# A manifest that landed after a restore had read the others listed forgotten outputs

Found by the random walks of `tests/trials/test_write_once.py`. On real processes, a proxy before MinIO kept a manifest's `PUT` until the restored
campaign had ended: 9 outputs then stood for 6 tasks.

**Cause.** A restored leader marks as `forgotten` the outputs that it reads of and does not know. A manifest whose request was on its way from before the
cluster stopped until after that reading was never read.

**Fix.** A manifest is written twice. First comes its *intent*, the same bytes under `.intent`, which readers ignore. Only when the leader has heard of that,
and has logged a record since, does it order the manifest, and the node then removes the intent. So each manifest that can ever land was at the destination, in one form
or the other, while the old cluster still had a majority. A restored leader reads both, and at the end writes the missing manifests itself. The late write then
finds its own bytes there. A late intent is harmless, as nobody is left to order its manifest.

The restored leader also repeats what an intent says, unless it is overruled, because a reader's cursor may have passed the intent's number.

| option | why not |
| --- | --- |
| Consecutive names, of which the restored leader takes the next as a fence | rclone and XRootD let the late write replace the fence, or worse, a retry's manifest that was acknowledged |
| Each name has its predecessor's number, and skipped manifests are void; or a line that voids them | Every reader must look ahead, and one that follows with a cursor has already acted |
| Read a second time | It only moves the window |
| The node writes both files in one order | A paused node writes both after the reading |
| The reading node completes the intents that it finds | That order can be late too, across a second restore |

These were judged on paper.

**Cost.** For each manifest, which is at most one in 5 s for a long campaign: one more write, a removal and a record. A restore lists the folder twice for each page.
A change of leader can leave an intent behind.

**Seen.** With the proxy, 6 outputs stand for 6 tasks: at MinIO, which answers the late write with 412; at rclone, which accepts it; and with a late intent.

**Tests.** `test_a_write_that_lands_after_the_reading_makes_no_forgotten_output_stand`. The walks no longer land all manifests before a restore, and land each again at their end.
