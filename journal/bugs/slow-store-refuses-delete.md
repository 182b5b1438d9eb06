# A slow store made a sound delete fail

Found by a model tester, on real processes. It came with the [look before a removal](../seen-before-removal.md).

**How it showed.** The store took 0.3 s a request, and 2 outputs had 500 files each. After 371 s and 2,919 requests, the delete was refused with "no answer in 40 s".

**Cause.** A node answered only for whole outputs, and the leader guessed at 0.2 s a file.

**Fix.** The leader asks file by file, and goes on from where the node's answer ends. The guess is gone. The same delete takes 1,001 requests.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_slow_store_with_large_outputs_refuses_only_a_delete_whose_files_it_lacks`.

**What else was considered.** A longer limit, or more requests at once, only moves the size at which it fails.
