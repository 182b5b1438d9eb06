# One owner's long `destination.path` cut the storage nodes off

Found by a model tester, on real processes, with the script `rights/long-destination-path-cuts-off-storage.py`.

**How it showed.** With a path of 900 kB, the leader dropped each node about once a second, and another owner's campaign crawled.

**Cause.** The path is in each parcel of an order, and only lists of files counted towards an order's size. So an order passed the link's limit.

**Fix.** A `path` may have 1,024 characters and 16 placeholders, and a `url` 4,096 characters. The templates count towards an order's size, for a catalog that has a long one already.

**Test.** `tests/coordinator/test_bounds.py`, `test_a_destination_past_a_limit_is_refused`, and `tests/core/outputs/test_senders.py`.

**What failed, and wrong guesses.** A limit on the length alone would let 170 times `{file}` grow to as much, in answers and manifests.

**Cost.** None.
