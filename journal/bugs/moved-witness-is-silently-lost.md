# A single coordinator lost a witness that moved to a new address

Found by a model tester, on real processes.

**How it showed.** After two storage nodes had moved, nothing committed, and commands said to start nodes that were running.

**Cause.** Only the gate of several coordinators read `cluster.toml` again, and only for the witnesses.

**Fix.** A loop that both kinds of log run reads it each second, for every storage node.

**Test.** `test_it_follows_witnesses_to_new_addresses` in `tests/consensus/test_lone_marks.py`. The script holds, with its trigger and without.

**Cost.** One `stat` a second. The first version did it before each mark, which is in the path of every commit.
