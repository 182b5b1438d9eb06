# A replacing redo never ended if the bucket's region was not the node's

Found by a model tester, on real processes with MinIO. It came with [signed removals](late-removal.md).

**How it showed.** With no `AWS_REGION`, or another than the bucket's, deliveries worked, but the old files stayed and the redo never ended.

**Cause.** botocore follows the store's hint for a call, but signs a URL for the client's own region. At AWS it also names the global host, which regions that are opt-in do not serve.

**Fix.** The store notes the region of its last successful call, and signs for that, and for the host that other calls use. The test object has made such a call before any removal.

**Tests.** In `tests/storage/export/test_leases.py`, `signed_for_the_buckets_region` on MinIO and `goes_to_the_buckets_regional_host` on made-up answers fail without it. AWS itself was not run. The tester's script holds.

**Cost.** It leans on two keys of botocore's request context. The version is pinned, and the tests would show a change.
