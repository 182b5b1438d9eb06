# Behind a slow destination, the leader kept the file lists of 20,000 outputs in memory

Left by an earlier fix, and shown by a model in a test.

**Cause.** A look in the ledger was bounded in files. New commits, and the queue of a node with an outage, were bounded only in outputs, each of up to 10,000 files.

**Fix.** The queues are weighed after each 100,000 files. Past that many, new commits wait by their number alone, and are looked up once the queues have
emptied. A node with an outage holds 100,000 files and one output at most.

**On the way.** The first try left the outage out, and the test's destination never answers, so nothing changed.

**Test.** `tests/coordinator/test_checkpoints.py`, which was expected to fail until then.

**Cost.** A look in the ledger for outputs that used to be in hand.
