# After a large cancel, small files waited behind all its unlinks

A model's benchmark showed it [once](../cheap-requests.md#the-release): after 10,000 campaigns with a million staged files were cancelled, the next request's first result took 90 s and not 2.

**Cause.** A storage node wrote and unlinked small copies in one queue. Past 262,144 waiting unlinks it also refused new ones.

**The first try did not repeat it.** With 600,000 files on two nodes, requests took 1.5 to 3.5 s throughout. Each copy is renamed before it is unlinked, and the renames set the pace, so no queue formed.
It needs a disk whose unlinks are the slower, as the benchmark's busy one may have been. With 3 ms added to each unlink and 40,000 files, two requests took 39 and 60 s. With the fix, twenty took 1.8 to 4.9 s.
The benchmark's nodes also lost their links twice, which this does not explain. That did not recur.

**Fix.** Released copies have a queue of their own, on the threads that unlink large ones. They keep their room until they are gone, as before.

**Test.** `test_a_small_file_is_staged_while_a_backlog_of_deletes_waits`, in `tests/storage/test_buffer_deletes.py`.
