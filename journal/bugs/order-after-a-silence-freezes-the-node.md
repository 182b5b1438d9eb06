# An order after a silence froze the storage node

Two tests of deliveries to XRootD hung now and then. The bug came with the turns at a destination, and was never released.

**Cause.** An order that got its turn asked on the event loop whether it was still wanted. After a silence that question waits until the leader is heard steadily, which only the loop can do.

**Fix.** The order's own thread asks.

**What misled.** A timeout's dump leaves out the main thread, so the credentials' thread and the garbage collector were suspected first. `-o faulthandler_timeout=35` showed the cause at once.

**Test.** `tests/storage/destinations/test_wanted_orders.py`.
