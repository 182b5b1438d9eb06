# A scan at an XRootD manager listed only one data server, and exited with 0

Found by a model tester, at a real manager whose two data servers each held 10 of a folder's 20 files. Release 0.5.0 added 10 files and reported no fault.

**Cause.** A manager answers `PROPFIND` with a redirect to one data server that has the folder. The scan followed the redirect, and took that server's listing for the whole.
An [earlier patch](scan-adds-growing-file-twice-behind-link.md) noticed a manager that alternates between servers. It could not notice one that picks the same server each time.

## The fix

A listing now counts only if the server that was asked gives it. If `url` redirects a listing, the scan asks `server` for its data servers, with a `locate` of `*PATH`, as `xrdfs ls` does.
The `*` makes the manager name every server that exports the path, with no search and no cache. It also names a server that it has just lost, so that server's absence fails the scan.

Each data server is then scanned as a site of its own, and the lists are merged. Only the last row below was built. The others were rejected by reading.

| option | verdict |
| --- | --- |
| Refuse every scan at a manager | Right, but it ends scans at managers with a shared file system |
| Merge each folder's `dirlist` from all servers, and ask the manager for inodes | A file on two servers has two inodes. The manager may describe the link at one server and the true name at the other, and both names would be added. It also needs a second parser for odd names, and holds a folder's listing in memory |
| Decide by the manager flag of `server` | A site can be a manager and still list its whole namespace at a door on another port, as EOS is meant to. It would also make every scan need `server` |
| **Decide by the redirect, and scan each server with `PROPFIND`** | The rules for links, loops, odd names and retries hold at each server unchanged. A manager sends HTTP to the port that `locate` names, so that port is known to serve it |

Three rules join the servers' results:

- A name that any server leaves out is left out.
- A name with two sizes is left out, and the scan exits with 1.
- Every server is listed once before any is listed again. Otherwise a file that moved to a server that was already done would be in no listing.

## Cost and limits

Servers that share a file system are each listed in full, one after another. The manager's answer does not say that they share one, so the user says it with `one_namespace = true`, as for a delivery's endpoint.

## A server that the manager does not name

A manager forgets a data server that has been down for ten minutes, and never names a server that exports only a deeper folder. A scan then listed too few files, and exited with 0.

**No client can find such a server.** Take a site with the servers A and B, whose B is down and forgotten, and a site that has only A. The manager and A are in the same state at both, and B answers nobody. So every request gets the same answer, and the right listings differ.
The knowledge has to come from outside the protocol.

| source | verdict |
| --- | --- |
| Files that the inventory has, and the scan did not see | It knows nothing at a first scan, which is the one that matters most. It misses a new server too, and fails for ever for a file that the site has removed |
| The servers of the last scan | The same gap at a first scan. Scans also run on several machines |
| The site's `cms.delay servers N` | The manager then holds all its clients. But a client cannot set it, nor see that it is set |
| A list of addresses in `[tape]` | A manager spells an address its own way, so the two lists cannot be matched |
| **The number of servers, `data_servers`** | Chosen, and the only one built. Without it a scan at a manager never exits with 0 |

A larger number of servers fails the scan too, since a number that is too low would hide the next absence. The scan still adds the files that it has found.
At a real manager with `cms.delay drop 2`, a scan 8 s after one of two servers was killed listed half of the files. It failed with `data_servers = 2`, and passed with 1.
So a scan is wrong only if its owner's number is. [`collect` has no such guard](collect-leaves-files-of-absent-data-server.md), and loses no data by that.

**Tests.** tests/tape/test_xrootd_manager.py runs a real manager with two data servers.
Through the command line, with TLS, a scan of the tester's 20 files found all 20 with a token and with a proxy, where 0.5.0 found 10. With one data server killed, it found 10, named that server, and exited with 1.
