# A paused gateway's `hsi` put a file's old content over its corrected copy

Found by a model tester, on real processes.

**How it showed.** It ended between the standby's poll and its download. With no checksum, the old bytes committed.

**Cause.** `hpss.sh` moved every request's draft to one path, whenever that was whole.

**Fix.** A fetch makes a folder before it reads, and its draft moves through that. The first to end removes the others' folders, so their moves fail and they read again.

**Test.** `test_a_late_stage_of_the_hpss_script_replaces_no_newer_copy`, in tests/tape/test_commands.py.

**Cost, and what else was considered.** Of two fetches that overlap, one reads twice. A second poll after the download comes too late: the node has reported the copy. A lock would let a paused machine stop the standby.
