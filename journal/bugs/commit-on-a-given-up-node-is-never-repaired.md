# An output that committed on a node that was already given up never got a second copy

**How it showed.** A model tester found it. Outputs had their first copy on a node whose disk turned read-only, and committed
after its grace. 6 of 8 kept one good copy, with nothing degraded.

**Cause.** A receipt counted if its node's standing was good, but the repair had already done without that node. A commit is
assumed to have two good copies, and the later write-off changed nothing that would cause a scan.

**Fix.** A receipt from a node that has been absent for the grace is stale, and the worker stores again elsewhere.

**Test.** In `tests/core/outputs/test_repair.py`, `a_receipt_from_a_node_that_is_given_up_is_stale`. The tester's script then
held, with its trigger and without.

**Cost.** Nothing that we know of.

**On the way.** That rerun came before workers [held room on both nodes first](half-stored-outputs-fill-the-areas.md). The script
needs lone first copies, and since then cannot set its scene up. [An adapted copy](../fixing-bugs.md#scripts-that-no-longer-reach-their-fault) holds.
