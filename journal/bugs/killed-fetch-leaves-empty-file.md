# A fetch that got TERM left an empty file under an output's name, and every repeat failed on it

Found by a model tester, on real processes.

**Cause.** The name was taken with an empty file, and the draft then renamed over it. TERM had no handler, so drafts stayed too.

**Fix.** The draft is linked to its name, which is one step and never replaces. TERM ends a fetch as Ctrl-C does.

**What was weighed.** A repeat that overwrites any empty file would also overwrite a user's, or another task's sound and empty output.

**Test.** `tests/client/test_fetching_killed.py`, which fails without the fix. The tester's script holds, with its trigger and without.

**Cost.** A disk with no hard links still takes the two steps, so KILL can leave an empty file there. KILL leaves hidden drafts on any disk.
