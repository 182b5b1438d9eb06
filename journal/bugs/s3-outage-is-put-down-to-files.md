# A front that answered 4xx for a whole S3 store got its files held

Found by a model tester, on real processes.

**How it showed.** The campaign was `held`, and `wait` exited with 3.

**Cause.** Only a 5xx was checked by a ping. And a ping that was refused did not count as an outage.

**Fix.** Any error but S3's own words on an object's state is checked by a ping, and any failed ping means waiting.

**Test.** `test_a_store_in_trouble_fails_no_file` in tests/tape/test_s3.py.

**Cost, and what else was considered.** One or two more requests for a refused file. S3's own `AccessDenied` for every key still fails the files, which are tried again: a sound store says that to a ping too, without the right to list.
