# A worker could never hand in the results that it had kept through an outage

A model tester found it on real processes. 64 results with 1 MB of names each were refused at every connection.

**Cause.** The hello's report had them all, and was larger than a frame.

**Fix.** A worker has 4 MiB of results awaiting verdicts at most, and offers more as verdicts come (`worker/offers.py`).
Of the siblings, an `Assign` is cut by its inputs, and a relay's messages by their bytes. A relay's link may have as
much waiting as its workers' own links together.

**Test.** `tests/net/test_parts.py`, all three tests. It fails on e457525. The tester's script now holds, with its
trigger and without.

**Cost.** A backlog takes a round trip for each 4 MiB. The leader encodes each relayed message on its own.

**On the way.** Only splitting the report would still pass the 128 MiB that may wait on a link. Two siblings remain: a
storage node with over 2.6 million staged copies cannot say hello, and one step's attempts for one worker could not have
[over 128 MiB of names](large-orders-cut-off-worker.md).
