# The second damage to a node's database stopped the node until someone removed a folder

**How it showed.** A model tester found it. The header was overwritten twice, with a repair in between. The node then refused to
start.

**Cause.** There was one name for the folder that is set aside.

**Fix.** The folders are numbered: `outputs.damaged`, `outputs.damaged.2` and so on. See [one failed read of the
database](passing-read-error-sets-all-outputs-aside.md) for what is saved from them.

**Test.** In `tests/core/outputs/test_doubts.py`, `a_database_that_is_damaged_twice_is_set_aside_twice`. It replaces a test of the
refusal. The tester's script now holds, with its trigger and without.

**Cost.** Nothing removes these folders, so they take disk until an operator does.
