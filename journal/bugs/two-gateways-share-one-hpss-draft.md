# A paused gateway's `hsi` cut into the standby's copy, and an input that was half zeros committed

Found by a model tester, on real processes.

**How it showed.** The gateway's machine was paused while `hsi` waited for a mount. When it woke, that `hsi` emptied the draft which the standby's was writing. The file had its full size, and no checksum.

**Cause.** `hpss.sh` named a draft by its file alone.

**Fix.** Each request has a draft of its own, and a release removes all of the file's.

**Test.** `test_two_requests_of_the_hpss_script_share_no_draft`, in `tests/tape/test_commands.py`.

**Cost, and what else was considered.** Sites must copy the script anew. It let [drafts pile up](hpss-drafts-of-a-bad-file-fill-scratch.md).
