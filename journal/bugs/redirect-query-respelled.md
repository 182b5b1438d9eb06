# The gateway changed the spelling of a redirect's address

Noted by a model tester, with no script.

**How it showed.** For the small files that the gateway downloads itself, `%2F` in a redirect's query became `/`. A door that signs its
addresses as they are spelled would refuse that. Storage nodes, which fetch the larger files, kept the spelling.

**Cause.** aiohttp quotes a redirect's address anew unless it is told not to.

**Fix.** It is told not to.

**Test.** `tests/tape/test_redirects.py`, which failed without the fix. No real door was tried.

**Cost.** A door has to quote its own addresses, as it already had to for the storage nodes.
