# A large output never reached S3 over a link of under 100 Mbit/s

A model tester found it on real processes. The link carried 790 MB in 100 s, and the store had nothing.

**Cause.** For speed, a part of 8 MiB went to one `sendall`, whose time limit is for the whole call, and was the 5 s meant for connecting. **Fix.** Parts go in the library's own blocks again, and the limit is 15 s.

**Cost.** That one call had been [worth about 30%](../delivery.md#s3-again) of a node's rate to a store on the same machine; it was not measured again. A store that drops packets raises its alarm after 30 s, not 10.

**Test.** `tests/storage/export/test_export_races.py`, `test_a_part_goes_out_in_blocks_that_each_have_the_time_limit`, which fails on e457525. The tester's script now holds, with its trigger and without.
