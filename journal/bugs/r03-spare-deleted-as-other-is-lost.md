# A spare was deleted although the other copy had been lost since the delete was sent

A model tester found it on real processes. The spare's unlink was slow, and the other node lost its disk meanwhile. The file was read again.

**Cause.** A delete was judged as it was sent, and never again.

**Fix.** It was first thought that a delete cannot be called back. But it is valid only on its connection, and a node puts the copy back if that ends before the unlink. So the leader remembers the spares whose deletes have no answer. If the other copy is lost, or its node falls suspect, it closes the spare's connection. The node lists the copy again, and it is used.

**Test.** `tests/core/buffer/test_copies_last.py`, `test_a_spare_whose_unlink_is_slow_is_kept_if_the_other_copy_is_lost`. The earlier, expected failure had the node obey a delete from a connection that had ended, which no real node does. The tester's script holds, as it did before this fix.

**Cost.** That node is suspect until it has dialled again. A loss that the leader hears of only after the unlink still costs a read, as does any loss of a file's one copy.
