# After `node add --rack`, both copies of outputs went to one machine

Found by a model tester, on real processes.

**How it showed.** A node with a rack was added beside a running node with none. Nothing counted as unspread, and the loss of that machine lost 22 to 24 of 60 outputs.

**Cause.** Each node worked out its rack from the `cluster.toml` that it started with, and the leader never asked whether two racks share a host.

**Fix.** The leader gives a node with no rack that of its host, and joins racks that share a host (`core/peers/racks.py`). That also covers two racks that are named for one machine by mistake.
Domains are drawn anew by each leader, so outputs that are already on one machine count as unspread, and are moved. A cluster on a single host keeps its named racks.

**Test.** `test_the_domains_are_the_largest_groups_of_which_there_are_two` in `tests/core/peers/test_domains.py`. The script holds, with its trigger and without.

**Cost.** One copy of each such output.
