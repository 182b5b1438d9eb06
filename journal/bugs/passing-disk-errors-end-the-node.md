# Passing disk errors ended a storage node

A model tester found it at 81d249f5, with a script of this name. One read or write in five failed for some seconds.

**Cause.** The node examined its database, found it sound, and met another error as it opened it. Only errors in use were caught.

**Fix.** After an examination, the node tries to open until it can. An error at the first start still ends it, so that whoever starts it hears.

**Test.** `tests/storage/test_node_restarts.py`.
