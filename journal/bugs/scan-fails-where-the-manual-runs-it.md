# The manual ran `scan` with a bundle that lacks its token

Found by a model tester, on real processes.

**How it showed.** With the tape service's bundle, `scan` exited with 2, and with the viewer's token added, with 5.

**Cause.** `scan` needs the site's credentials, which are on the tape service's machine, and it needed the operator's token, which is not.

**Fix.** The node token may scan, and do nothing else to the inventory. A scan changes no known file's content. `--second-copies` is an operator's word, and stays refused, before the listing begins.
The client uses that token to scan where the folder has no operator's or named one, and `decisions` names `node`.

The first attempt only reworded the manual, to `carousel bundle tape operator`, so as not to widen the node token. That was the less safe of the two: it put a token that can run commands
on every coordinator and worker on the machine that faces another site. The node token is already believed about what a site's files contain, since it stages them.

**Test.** `tests/cli/test_inventory_scan_rights.py`. The tester's script holds, with and without its control.

**Cost.** Whoever has the node token can add entries to the inventory, which open campaigns then take in. Other commands in a node's bundle now exit with 5, as refused, and not with 2 for a missing token.
