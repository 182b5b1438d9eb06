# Storage nodes showed the token to a revoked server, and judged certificates unlike the gateway

The gateway and deliveries use Python's `ssl`. A storage node's download uses pyOpenSSL, for its speed. Each had its own defaults, and only the first read revocation lists.

| fault | shown by | fix |
| --- | --- | --- |
| Nodes downloaded from a revoked door, with the token | A campaign at a real XRootD: 6 of 6 files came, while `library check` refused the door | The lists go to the nodes with the authorities, and both stacks call `revocation.refuse` |
| A certificate with only a common name passed `library check`, and then no file over 64 KiB came | A campaign. Python had OpenSSL 3.0, and pyOpenSSL had 4.1 | Both stacks are told to ignore the common name |
| A list that was rewritten in place, as by `cp`, never reached a busy connection | 128 files arrived at `roots://` from 3 to 11 s after the revocation | Each list's time and size are looked at once a second. Before, only the folder's time was |
| A delivery to `davs://` used a kept connection after a revocation | A test. At XRootD the next 404 soon ends the connection | A kept connection serves only the context that checked it |
| A revoked intermediate authority was accepted everywhere | A test | The whole verified chain is checked, except its root |
| With a folder that has no authority, a node trusted its machine's | A test | No authority means that no server is trusted |

## The options

**The common name.** To accept it everywhere would have broken nobody. But OpenSSL's flag for that also accepts a common name that the `subjectAltName` contradicts, and Python cannot set that flag.
To refuse is one setting that both stacks have. It also holds between the cluster's own nodes, which use the same two stacks.
Python 3.13 turns on strict checks and partial chains, so the flags are now set to those of 3.11, which are pyOpenSSL's.

**How lists reach a node.** To have nodes read the folder would end the promise that they need no copy of the site's files. To have a node ask the gateway about each certificate would add a round trip and a state to every download.
So each revoked certificate becomes a key of 12 bytes. The keys can exceed a frame's 4 MiB, so a `Trust` now travels in parts, and the pulls that wait for it share one sending.

With 100 made-up lists of 496,000 entries and 23 MB, on a busy machine:

| step | cost | when |
| --- | --- | --- |
| look at the lists' times | 2 ms | once a second, while in use |
| read all lists | 370 ms | at the start; later only the lists that changed |
| make the keys, 6 MB | 1.8 s, in a thread | likewise |
| check one certificate | 16 ms at the gateway, against a list of 100,000; 3 ms on a node | each new connection |

**Tests.** tests/storage/test_server_certificates.py puts each kind of certificate before the gateway, a node and a delivery, and counts the tokens that the server sees.

**Limits.** Each stack keeps its own least key strength, so a system policy that allows weak keys can still split the verdict. Signed calls to S3 go through botocore, which reads no revocation list.
