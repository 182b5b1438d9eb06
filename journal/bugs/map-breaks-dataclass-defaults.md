# A notebook's dataclass had false defaults in a task

Found by a model tester, on real processes. 0.4.0 has it too.

**How it showed.** No field seemed to be required, and a subclass that the task made got `<_MISSING_TYPE>` for a default of 100, with no error.

**Cause.** `dataclasses.MISSING` was sent as a copy, and is compared by identity.

**Fix.** It is sent by name, and so is `KW_ONLY`.

**Test.** `test_a_dataclass_has_only_its_own_defaults`.
