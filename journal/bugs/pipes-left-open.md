# A long test run ended with 1,600 open pipes

**Cause.** A search from the modules found one path to every surviving `Errands`: aiohttp caches its last 1,024 wrapped handlers, and so their servers. A process of the product makes one such server in its life,
so only the tests leaked. They now clear that cache after each file.

**What did leak.** The guess was that each `Client` has such a pipe. It has none, and 100 closed clients left 18 descriptors open, as did 50. But one that was dropped without `close`, as when a notebook's cell
runs again, kept five descriptors and two threads after a `fetch`: 518 descriptors after 100. A finalizer now stops its loop.
