# A pattern passed over an unindexed bundle with an odd suffix

It was left open by [an earlier fix](members-and-copies-outlive-changes.md). `*.pack/x` read one bundle of two.

**Cause.** Only `.tar` and `.zip` counted as bundles.

**Fix.** Any file counts that the pattern names up to a slash. After a `*`, the suffixes of the bundles that were found count too. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/cli/test_members.py`, `test_a_pattern_does_not_pass_over_an_unindexed_bundle_with_another_suffix`.
