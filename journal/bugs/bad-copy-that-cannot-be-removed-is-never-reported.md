# A bad copy that could not be removed was never reported, and `audit` called the node clean

**How it showed.** A model tester found it. Every call on one output's path gave EBADMSG. `audit` waited 60 s and exited with 0,
and the output kept one good copy.

**Cause.** The report came only after the removal, and the error failed the whole question, which the node then tried again for
ever. `audit` made only a note of a node that did not answer.

**Fix.** A node reports and does not remove, as for [a passing read error](passing-read-error-deletes-last-copy.md). Any error
on one file, but for a shortage of descriptors or memory, is a finding about that output alone, in a check, the scrub and a
collection alike. A node that is up and could not be audited is a problem, and gets more time the more it has to read.

**Test.** In `tests/core/outputs/test_doubts.py`, `a_file_that_can_be_neither_read_nor_removed_is_replaced`; in
`tests/coordinator/test_audit.py`, `a_node_that_is_up_and_does_not_answer_is_a_problem`. The tester's script now holds, with its
trigger and without.

**Cost.** Nothing that we know of.
