# One broken S3 object stopped the whole library

Found by a model tester, on real processes.

**How it showed.** All drives were down, and no other file came.

**Cause.** A 5xx about one object was taken for an outage, and the stage repeated for ever. A poll had the same fault.

**Fix.** Every call about an object puts a 5xx down to that object if a ping works.

**Test.** `test_a_broken_object_fails_alone` in tests/tape/test_s3.py.

**Cost, and what else was considered.** Letting the stage give way would have left the poll as it was.
