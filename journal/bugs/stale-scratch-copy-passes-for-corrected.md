# The HPSS script served a copy from before a correction

Found by a model tester, on real processes.

**How it showed.** A gateway died before a release. The file was written anew at the same size and corrected, and the next campaign committed the old bytes.

**Cause.** `hpss.sh` called any copy in scratch online, and had no way to tell whose it was.

**Fix.** Commands get `CAROUSEL_REQUEST`. The script notes which request fetched a copy, and fetches it again for any other.

**Test.** `test_the_hpss_script_does_not_pass_off_a_copy_that_was_left` in tests/tape/test_commands.py.

**Cost, and what else was considered.** A `sha256sum` for each copy in a poll. Sites must copy the script anew. Clearing scratch when the gateway starts would have missed a release that fails.
