# Behind an XRootD redirector, a name with `%` was read from another file

Found by a model tester, on a real manager and server. 0.4.0 did the same.

**How it showed.** The task of `run%201` committed with the bytes of `run 1`, which had the same size and no checksum. With no such twin the file was never read, and a folder with such a name could not be scanned.

**Cause.** XRootD's `Location` has the name's `%` unquoted. Deliveries mended that, but the gateway and the storage nodes' downloads followed it as it was.

**Fix.** All three use `pull.redirected`. It asks for the same path again if the redirect's is that path with its `%` unquoted. A path that names the file rightly keeps the site's spelling, since it may be signed.

**Tests.** `test_a_redirect_that_unquotes_a_name_leads_to_no_other_file`, in tests/storage/test_pull.py and tests/tape/rest/test_adapter.py.

**Cost.** None. A redirect that also changes the path's folder is followed as it is.
