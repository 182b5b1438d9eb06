# `audit` and the scrub read large outputs from the kernel's cache, and passed a rotten copy

Found by a model tester, on real processes and ext4 images.

**How it showed.** A block rotted under the file system. `audit` exited 0, and the loss of the other holder's disk then lost the output.

**Cause.** `Layout.is_good` hashed the file by an ordinary read.

**Fix.** It uses `streams.read_back`, as deliveries and fetches do. Every check of a copy passes there: the audit, the scrub, a reader's doubt, the adoption of a spare and the removal of a third copy.
That alone left [small outputs](audit-reads-sqlites-own-cache.md) unchecked. `library verify` had the same mistake, and drops its cache too.

**Test.** `test_rot_is_found_under_every_cache` in `tests/storage/test_scrub.py`.

**Cost.** Those checks now read the disk even for fresh outputs. The scrub keeps to its 50 MB/s.
