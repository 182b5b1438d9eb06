# With Debian 12's `xrdfs`, a scan left out sound files as possible links

Found by a model tester, with the real client 5.5.3. A fix in this round had caused it.

**How it showed.** The scan stalled for two minutes, added none of four files of one size and time, and exited with 1.

**Cause.** The search for links gave `xrdfs stat` many paths. That release takes one.

**Fix.** If the client refuses its arguments, it gets one path at a time.

**Test.** `test_a_client_whose_stat_takes_one_path_finds_links_too`, in tests/tape/test_xrootd.py.

**Cost.** With such a client, a scan starts one process for each folder, and for each file that looks like another.

**Since replaced** by [a client of our own](../xrootd-client.md).
