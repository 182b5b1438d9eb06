# The agent for `root://` aborted every few hundred calls

Found by a model tester, on real processes.

**How it showed.** On Python 3.11, an output of 400 files was never delivered. 0.4.0 did not have it.

**Cause.** Since redirects are checked, each call uses `set_property`. In the bindings 6.2.1 that returns `True` without a reference.

**Fix.** The agent adds the missing reference.

**Test.** tests/storage/export/test_xrootd_agent.py.

**Cost, and what else was considered.** With sound bindings, a count that nobody reads grows. Setting the property once would not do, since each file is an object of its own.
