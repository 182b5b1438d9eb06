# A tape site that refused one storage node had sound files called unreadable

**Found** by a model tester. The site answered one node's downloads with 403, or with a login page, and served the others. Tasks were held, and stayed so once it was mended.

**Cause.** A download by any machine proved that the site works, so the file was blamed. Three such reads, all on that node, gave it up.

**Fix.** Before a node's failed download is blamed on the file, the gateway downloads that file itself, while it is still pinned. If it gets it, the failure
is the node's: it counts nothing against the file, and the leader passes that node over for a moment. And another file's download now speaks only for the machine that
made it, which also covers a site that refuses the gateway's machine and serves the nodes.

The leader's count of three was left alone. Asking for three different nodes would never give up a bad file in a cluster of two.

Beside it, from the same tester: one damaged certificate in a hashed `authorities` folder failed every node's download. OpenSSL passes over it in a folder, but the nodes get all in one file. It is now left out of that.

**Tests.** `tests/tape/test_refused_node.py`. `test_a_node_checks_a_file_against_the_sites_own_checksum` spoilt one download and expected the file to be blamed.
It now expects that of two, and the node to be named for one.

**Cost.** A file that reaches its node wrong is downloaded once more, by the gateway. A refused node is given files again after 2 s, and each is staged anew, until the site is mended.
