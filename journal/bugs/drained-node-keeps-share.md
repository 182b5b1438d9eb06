# A node was called `drained` before it had given its share back

A model tester found it on real processes. A script stopped the node as soon as `status` said `drained`, and a quarter of the cap stayed out of use.

**Cause.** `drained` went by the buffer being empty. The lower share is recorded up to 6 s later.

**Fix.** It also waits for the share. The manual's recipe for retiring a node now ends with `node destroyed`, without which its alarm stays.

**Test.** `tests/cli/test_nodes.py`, `test_a_node_is_drained_only_once_it_has_given_back_its_share`, fails without it. The script holds, with its trigger and without.

**Cost.** A drain ends up to 6 s later.
