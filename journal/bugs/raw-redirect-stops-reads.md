# A redirect with a plain space in it stopped the reads

Found by a model tester, on real processes. For files of up to 64 KiB it came from [the fix that keeps a redirect's spelling](redirect-query-respelled.md). Larger ones failed in 0.2.0 too.

**How it showed.** A door did not quote the space in a file's name. The gateway sent `GET /raw/a b HTTP/1.1`, and the campaign never ended.

**Cause.** The address was sent on with nothing quoted at all.

**Fix.** The gateway and the storage nodes quote blanks, control characters, bytes outside ASCII and a `%` that starts no escape. All else stays as it is spelled.

**Tests.** Those on `tests/support/doors.py`, in `tests/tape/test_redirects.py` and `tests/storage/test_pull.py`. All eight cases failed without the fix. The script and its control hold. No real door was tried.

**Cost.** A door that signs an address with such characters unquoted has to accept them quoted.
