# A node that was stopped in good order with a shared input stopped its readers for the whole grace

**Open.** Only for a file that finds no room on the other nodes, or takes over 25 s to copy. A model tester found it on real processes. A campaign stood for 57 s, since no worker had the file cached.

**Cause.** A node that says it is restarting is waited for, so that a restart costs no read. Reading the file again at once would break the promise that a restart of every node in turn recalls nothing.

**Fix.** When a node says that it stops, or is drained, the leader has other nodes fetch its hot files from it, the 64 hottest at a time (`core/buffer/moves.py`). The node serves on for a second, and transfers that have begun by then get its 25 s. The new copy counts only once it is whole, and the old one is then a spare. A new leader needs no record of a move: it finds one copy or two.

**Test.** `tests/core/buffer/test_moves.py` and `tests/storage/test_buffer_moves.py`. The tester's script holds, with its trigger and without.

**What failed.** The new message was put in a module of its own, which a real node imported after it had built its decoder. Every test in one process passed, and on real processes each node that got the order left the leader. `net/wire.py` now imports that module.

**Cost.** A node with staged files takes a second longer to stop. The `node` token may now read staged files. A file that finds no room on the others, or takes over 25 s to copy, is waited for as before: an expected failure in `tests/core/test_scheduler_known_issues.py` shows the first, and one in `tests/core/buffer/test_moves.py` the second.
