# A pattern missed members with macOS's accents

A model tester found it at 81d249f5. One of two members was read.

**Cause.** Members were matched by their bytes, and files by their looks.

**Fix.** Both use `values.look`. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/cli/test_members.py`, `test_a_pattern_of_members_ignores_how_accents_are_encoded`.
