# A scan at XRootD took the folder `dark_current` for a link

Found by a model tester, on real processes.

**How it showed.** Beside a link `today`, it added the link's name and skipped the true one.

**Cause.** [Names that move](xrootd-scan-drops-the-true-file.md) were matched as words anywhere in a path.

**Fix.** Only a whole part counts, without its extension.

**Test.** `test_a_word_within_a_name_does_not_make_it_a_link`.
