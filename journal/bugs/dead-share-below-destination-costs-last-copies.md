# A dead share under a destination cost the last copies of its outputs

Found by a model tester, on real processes.

**How it showed.** A `path` led into a share that was mounted below the folder. It died, and the copies were dropped.

**Cause.** The look checked only the folder's own mark.

**Fix.** The catalog keeps the mount points into which each campaign's paths have led, and the look wants something mounted on each. The rest is as for [a folder with no mark](dead-unmarked-folder-costs-last-copies.md).

**Test.** The same two.

**Cost, and what else was considered.** One stored field. To check all the site's mount points under the folder would let another campaign's dead share hold these outputs for good.

**Since then** [one look for the files](../seen-before-removal.md) has taken the place of this fix.
