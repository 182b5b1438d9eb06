# An enumeration reached a map's task without its members' attributes

Found by a model tester, on real processes.

**How it showed.** `getattr(kind, "mass", 0.0)` gave the default.

**Cause.** cloudpickle sends only names and values.

**Fix.** The attributes travel in the part of a class's state that cloudpickle leaves empty.

**Test.** `tests/client/test_mapped_task.py`, `test_the_members_of_an_enumeration_keep_their_attributes`.
