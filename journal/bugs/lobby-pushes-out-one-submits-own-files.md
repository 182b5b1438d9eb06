# Open: one submit's sent files can push each other out

Found by a model tester, on real processes.

**How it showed.** With 400 MB free on a coordinator, three campaigns of 19 MB each were refused with "send it again".

**Cause.** Sent files that wait take at most an eighth of the free disk, and the sender's oldest go first.

**Fix.** None. The refusal now names the cause and the cure. The bound stays, since without it one owner fills every coordinator's disk.

**Test.** The tester's script, in tests/open_bugs.
