# `up` waited for a leader with just half of the witnesses

Found by a model tester, on real processes.

**How it showed.** Starting nodes one at a time failed at the second of four.

**Cause.** The gate came to need over half, and `up` kept its own copy of the old rule.

**Fix.** It needs over half too.

**Test.** tests/site/test_local_majority.py.
