# `renew` and `replace-coordinator` overwrote a site's own key

Found by a model tester.

**How it showed.** Exit 0, and a certificate that named the site as its issuer and was signed with `init`'s key. Nobody
reached the node.

**Cause.** Nothing checked that `ca.key` belongs to `ca.pem`.

**Fix.** A node's certificate is replaced only if `init`'s authority is trusted and has issued it. Otherwise only etcd's
is, and the command says so; `node add` too.

**Tests.** `tests/site/test_local.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None.
