# A former member wrote under a closed endpoint by a redo of her step's parent

Found by a model tester, on real processes.

**How it showed.** The step ran again on her new outputs, and delivered them.

**Cause.** Rights were checked only for the campaign that the command names.

**Fix.** A redo, or a change of what runs, takes the right to the destinations of the caller's steps too. Another owner's step is that owner's choice, and must not bar the parent's redo.

**Test.** `test_a_redo_takes_the_right_to_the_endpoints_of_the_owners_steps` in tests/coordinator/test_access.py.
