# A variable was accepted if other text touched it

A model tester found it on real processes. Tasks committed with `v$VERSION` unexpanded.

**Cause.** It had to be a whole part of a path, and `amend --env` was not checked. **Fix.** It is found anywhere in a word that is made like a path, and `amend` checks too. Searching every word, as suggested, would refuse
`awk '{print $NF}'` and Java's `Outer$Inner`. Stored commands run as they are.

**Test.** `tests/inputs/test_tables.py`, `test_a_variable_is_refused_though_text_touches_it`, which fails on e457525. The tester's script now holds, with its trigger and without.
