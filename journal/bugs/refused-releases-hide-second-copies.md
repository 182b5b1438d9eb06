# Files waited at a library that refused releases, though another had them

Found by a model tester, on real processes.

**How it showed.** East's `staged_bytes` filled, 3 of 20 tasks were done after 60 s, and `why` named no cause. 0.4.0 went on, by [passing the limit](failed-release-passes-staged-bytes.md).

**Cause.** Refused releases were only a warning, even once they stopped all reads.

**Fix.** The gateway reports the obstacle `pinned` when a visit's next file does not fit beside the parked holds, of any kind. That is trouble, so [the reads turn](stuck-library-keeps-files-with-second-copies.md), and `why` names it.

**Test.** `test_a_refused_release_still_counts_and_is_made_again`, in tests/tape/gateway/test_holds.py.

**Cost, and what else was considered.** Making the warning itself trouble would put a library out for one odd file and one slow mount.
