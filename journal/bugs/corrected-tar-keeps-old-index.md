# A corrected tar of the same size kept its index

A model tester found it at 81d249f5. A new campaign was accepted with the old members.

**Cause.** The index was compared only by size and checksum.

**Fix.** It is compared by edition too. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/cli/test_members.py`, `test_a_corrected_bundle_of_the_same_size_needs_a_new_index`.
