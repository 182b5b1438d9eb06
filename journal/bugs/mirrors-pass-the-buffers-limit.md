# Mirrors took the buffers past `limit --buffer` while a node was away

A model tester showed this on real processes.

**Cause.** The living nodes divided the whole limit, and mirrors filled it.

**Fix.** Mirrors leave an absent node its part. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/core/buffer/test_mirrors.py::test_mirrors_stay_under_the_operators_limit_while_a_node_is_away`.
