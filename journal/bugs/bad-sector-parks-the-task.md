# A task went on waiting for over a minute after its unreadable input had been replaced

A model tester found it on real processes, with a read error on one staged copy. After 75 s a good copy was staged,
slots were idle, and the task had 72 s more to rest.

**Cause.** A node now removes a copy with read errors only after 30 s. Each fetch that failed meanwhile made the task's
pause longer, and nothing ended that pause early.

**Fix.** A pause after a failed fetch ends when a copy of one of the task's inputs is staged, or is back with its node.
The pauses of a failing command are left as they are, or its retries would be used up sooner.

**Tests.** `tests/core/tasks/test_retries_of_fetches.py`, for an input with one reader and with many. Both fail without the
fix.

**Rerun.** The tester's script holds: the campaign ends in 53 s, and in 8 s without the trigger.

**Cost.** None known. The task still waits for the 30 s, and for the first fetch after them. At e457525, which removed
the copy at once, the campaign took 7 s.
