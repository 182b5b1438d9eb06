# An alarm quoted a signed URL

Found by a model tester, on real processes. It came with [signed removals](late-removal.md).

**How it showed.** A connection broke during a removal, and `status` showed a `reader` the whole URL: the key's id, the session token and a live signature.

**Cause.** botocore's errors quote the request's URL, and their text was passed on.

**Fix.** The query is cut from every such error, where it is first caught. So it reaches no alarm, log or webhook. Azure's signed removal never quoted its error.

**Test.** `test_an_error_does_not_quote_a_signed_url` in `tests/storage/export/test_leases.py` fails without it. The tester's script holds.

**Cost.** An error no longer shows an upload's id either.
