# A repeated `collect` took the last versions that the first had spared

Found by a model tester, on real processes.

**How it showed.** Some successors had been dropped into a dead share below the destination, and one was kept.

**Cause.** Owing that one again made the catalog forget the share, so the second `collect` looked at nothing.

**Fix.** As for [the share that was given up](cure-of-share-below-collects-last-version.md).

**Test.** That entry's.

**Since then** [one look for the files](../seen-before-removal.md) has taken the place of this fix.
