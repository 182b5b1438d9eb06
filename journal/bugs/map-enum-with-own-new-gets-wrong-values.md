# An enumeration with its own `__new__` had other numbers in a map's task

Found by a model tester, on real processes.

**How it showed.** A `(float, Enum)` gave its codes for its masses. Aliases were lost too.

**Cause.** cloudpickle makes each member from its value alone.

**Fix.** Such members are made from their data and their value, and aliases are sent.

**Test.** `tests/client/test_mapped_task.py`, `test_members_keep_their_numbers_and_aliases_and_need_not_be_sent_whole`.
