# A lock file counted as a cut output

**Ended.** A stage's files are no longer watched: [only a plain filter may lose its reader](../cut-outputs.md).

Found by a model tester, on real processes.

A sound stage before `| head` failed, since [the rule for a lost reader](tee-before-head-commits-half.md) took its lock for an output. That entry has the fix and its test.
