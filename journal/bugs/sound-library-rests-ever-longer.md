# A library stayed out twice as long after each stall, though it gave files in between

Found by a model tester, on real processes.

**How it showed.** Tasks that needed it waited 7, 22 and 55 s.

**Cause.** Its spells were counted anew only for a file that came during trouble. Since [reads are turned](stuck-library-keeps-files-with-second-copies.md), none may.

**Fix.** Any file after a turn does that too.

**Test.** The last in tests/core/recall/test_outages.py.
