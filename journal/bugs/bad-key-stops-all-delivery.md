# A key that the store rejected stopped the delivery of good outputs

A model tester found it on real processes. It counted as an outage, and the same outputs headed each new order.

**Cause.** The first request is a HEAD, whose 400 has no body to name the cause. **Fix.** A 400 there is left to the write, which gets a cause, and so a refusal of that output alone. For errors that we do not know to be
about one path, the node names the outputs that met the outage, and they go last. A file too large for the folder's file system is a refusal too. It cost nothing.

**Test.** `tests/storage/export/test_export_races.py`, `test_a_key_that_the_store_rejects_is_refused_alone`, which fails on e457525. The tester's script now holds, with its trigger and without.
