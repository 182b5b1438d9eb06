# A draft stays in a destination's folder if its node loses its disk

**Open.** It is fixed unless the output is not written to that folder again. The checker's manual excused it, and a model that checked the manual put it among the known issues.

**How it shows.** A hidden `.carousel-*.part` file lies in the folder. It can be removed by hand once the campaign is done.

**Cause.** A draft is named after its attempt and its node. That node's note of it went with the disk, and the node that delivered the file removed only the drafts of the output's present holders. So it stayed if the repair came before the delivery.

**Fix.** For each campaign, the catalog keeps the nodes that have lost an undelivered output, or were written off with one, and the highest such attempt. Orders for outputs up to that attempt name those nodes beside the holders.
Only names with that output's own attempt are removed, so no draft of another output is touched. A node that merely hands a copy over is not named, since it may still be writing, and has its notes.

A model tester then lost the node while the campaign had no destination. Campaigns that ever had one now count.

**Rerun.** On real processes, a node was killed in the middle of a 200 MB draft and destroyed, with the folder away until after the repair. The draft stayed without the fix, and went with it.

**Cost.** One more stored field, and for those older outputs an unlink for each such node and file.

**What remains.** The draft stays if the destination is changed first, if the output is lost or superseded without `replace_superseded`, or if the other holder had delivered it before the draft began.
The catalog would have to keep each order until it is answered, and nodes be sent to folders that no campaign uses. Removing drafts by listing the folder was rejected: a name does not say whether another cluster is writing it.

**Tests.** `tests/storage/export/test_drafts.py`. The first two failed without their fixes, and the last is expected to fail. They replace an expected failure at one node, whose order did not name the lost one.

**Also weighed.** A draft with no name (`O_TMPFILE`) would leave nothing, but NFS has none, and a destination is a shared file system.
