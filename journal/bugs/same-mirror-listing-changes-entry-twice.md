# A mirror's listing with two copies changed an entry again when it was repeated

Found by a model tester, on real processes.

**How it showed.** A file known only as a second copy got one place, and then two.

**Cause.** [The row was cut to one copy](mirror-with-two-copies-is-refused.md) to spare a first copy that the entry did not have.

**Fix.** It is cut only if there is one.

**Test.** `test_a_file_that_only_such_a_mirror_has_keeps_both`.
