# fsspec's `**/` was refused

A model tester found it at 81d249f5. `glob` took it, but `cat`, `get` and `order` did not.

**Cause.** A folder's name went to the leader as a pattern.

**Fix.** The file system lists folders by their literal names. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_fsspecs_double_star_can_be_read`.
