# A hung destination ended every storage node

A model tester found it, with a script of this name. With 300 campaigns and `ulimit -u 400`, all three exited within 70 s.

**Cause.** The leader gives an overdue order anew, and the old one's thread never ends. The first thread of an order was also started outside its `try`.

**Fix.** A node has eight orders at work for one server or file system, and 1,000 more may wait with no thread. One bound for the whole node would let a hung place stop all others, and one for each URL would grow with the campaigns. A folder's file system goes by its path's text, since following a link could hang. The cost is that many campaigns which deliver to one place share 32 writes on each node.

**Test.** `tests/storage/destinations/test_turns.py`.
