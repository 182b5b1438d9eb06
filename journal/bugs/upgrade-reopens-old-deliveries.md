# An upgrade reopened ended campaigns of a cluster that 0.3.0 had restored

A model tester found it on real processes. They were `delivering` for ever, since their folders had been moved on.

**Cause.** Replaying that restore asked for manifests to be read, which that release never wrote.

**Fix.** A restore with no time in its entry is from such a release, and asks for none.

**Test.** `tests/core/outputs/test_places.py`, `test_a_restore_by_a_release_with_no_manifests_leaves_none_to_read`.

**Cost.** A file that such a restore forgot is in its successor's way, as it was under 0.3.0.
