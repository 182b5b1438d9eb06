# Delivery by `root://` took the token wherever it was redirected

A model found it by reading the manual. A test with two real servers then showed it.

**Cause.** XRootD's client follows redirects itself, and logs in at each host.

**Fix.** With a token the agent turns that off. The node follows each redirect by the rule that WebDAV has, and names `token_hosts` if it may not.

**Test.** `tests/storage/export/test_grid.py`, `test_a_redirect_takes_the_token_only_to_its_hosts`.

**Cost.** An endpoint with a token must list its redirector's data servers. The client no longer goes back to the redirector when one fails, so that is an outage, and is tried again.

**Since replaced** by [a client of our own](../xrootd-client.md).
