# At an object store, a paused node's removal can take a later file

**Open** on Azure, where a removal cannot be signed, and on S3 between two URLs for one key. It is fixed on S3, MinIO and rclone otherwise, and on Azure otherwise. Google's condition was always exact.

Found by a model that read the code, while it fixed [late uploads](late-upload-overwrites.md).

**How it shows.** With `replace_superseded`, a node finds a superseded file, and is paused before its DELETE. Another node finishes the job, a later output
is delivered to the same path, and the DELETE arrives. On a store with no conditions, a late upload can likewise land on a file that another program wrote.

**What was thought at first.** A DELETE has no draft that a later writer could take away, so with no conditions nothing can stop it. Azure has the condition, but the library
cannot send it. Overwriting with an empty blob on condition only moves the race to that blob's removal. Microsoft's own client would do, at the price of a new
dependency, and other names for every credential.

**It is wider than was thought.** A model tester showed it on real processes with MinIO, which honours conditions on writes and ignores `If-Match` on a DELETE. A second redo had rolled the release back,
delivered to the path and dropped its copy. And since equal bytes have equal ETags, a store that honours the condition removes such a rolled-back file too.

**Fix on S3.** A DELETE cannot be taken back, but it can expire. The node signs it as a URL that lasts 60 s, then writes a small lease object that says until when, looks at the file and at its order once more, and sends the
request once. A clear answer ends the lease. While it stands, by the store's own clock, no node removes that path, or writes to it if it is inherited or contested (`storage/export/leases.py`).
Signing comes first, so that no pause can stretch the time. MinIO and rclone both refuse the expired request.

**A sibling.** A late write that replaces a file met its condition again once the old bytes were rolled back. Such a write is now an upload in parts, and the later writer aborts it, [if need be after waiting](roll-back-without-listing.md) for the right to list uploads.

**Fix on Azure.** The library signs a URL, and the DELETE goes there with `If-Match`. Azurite refuses the late one. Azure itself cannot be run here, so if the signed request fails in any way, the node does as before: a look, and a plain DELETE.

**What was tried for the rest.** With a SAS token the library signs nothing. Its signature for a path that needs percent-encoding is refused by Azurite. Giving it `If-Match` as a default header fails too: the header
is left out of the signature, and a removal goes inside a batch, which the header does not reach. A lease is no use without an expiry.

**Two URLs for one key.** A model tester showed on real processes that `s3://results` and `s3://results/deep` each have a lease of their own for `deep/x`, so a campaign at the one counts a file as delivered, and drops it, while the other's
DELETE is on its way. A lease beside the file would be one for all. It was weighed and not built: it would not fit beside a key of nearly 1,024 bytes, and on MinIO and rclone it would lie in a folder that may have to become a file.
The tester also showed that a later write leaves the expired lease of a node that is gone. Each has a test that is expected to fail.

**Not covered.** A file that another program writes to the path, since that knows of no lease. And two stalls at one path: the late end of a lease can take away the next one. Each has a test that is expected to fail.

**Tests.** `tests/storage/export/test_leases.py`, on real MinIO and rclone: twelve cases fail without the fixes, and those with a SAS token and with a path that needs percent-encoding are expected to fail. The tester's script now holds, with its trigger and without.
Two tests that were expected to fail are replaced by those: one changed the mock's object behind the nodes' backs, and the other made the late request only after the later delivery, with an order that never lapsed.

`a_removal_and_its_lease_last_by_the_stores_clock` sets a node's clock ten minutes wrong. It fails without the allowance for that, in the signature or in the lease.

**Cost.** On S3, four more requests for a removal, two or three for a replacement, and one for a write to an inherited or contested path. After a node is lost in a removal, or the store gives no clear answer, that path waits
up to 75 s, with an alarm. A lease stays in the bucket if its node never returns and its file has gone.

**Cured** since, by [writing each path once](../write-once.md). The code and the tests named above are gone.
