# Deliveries showed their token to a revoked server, and a long poll at XRootD failed

Three faults, each shown on a real XRootD 5.9.2. [The new client](../xrootd-client.md) ends the first and the third.

| fault | cause | fix |
| --- | --- | --- |
| A delivery to `roots://` logged in with its token at a revoked server | XRootD's library reads no revocation list for a token's login | Our own connection shows the token |
| A delivery to `davs://` did the same | Our check was installed only for asyncio's connections (`sslobject_class`). Deliveries use blocking sockets | The check is installed for both kinds |
| A poll of 40 files was refused as malformed, and a poll of 5 was not | XRootD's `prepare` plug-in puts a line break after every 2,047 bytes | Line breaks are dropped before decoding. JSON has none inside a string |

The second fault was found by reading, because the new client needed the same check on a blocking socket.

**Tests.** `test_a_revoked_server_gets_no_login` and `test_a_node_that_is_logged_in_notices_a_revocation` in tests/storage/xrootd/test_trust.py, and `test_a_long_poll_is_read_whole` in tests/tape/test_xrootd.py.

**Left then, and [since ended](connections-judge-certificates-differently.md).** A storage node's download from a tape site read no revocation list.
