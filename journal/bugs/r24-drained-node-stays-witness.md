# A witness was called `drained`, and once it was stopped one more fault ended all commits

Found by a model tester.

**How it showed.** s4 added, s1 drained and stopped, s2 killed: `submit` exited 4 beside two healthy nodes.

**Cause.** `drained` looked only at outputs and the buffer.

**Fix.** A witness stays `draining`, with an alarm that names the cure, while the other witnesses would stand fewer
faults than the other storage nodes.

**What was tried.** Changing the witnesses through the log would need a joint phase in the gate's rules, and was not
tried.

**Tests.** `tests/site/test_local.py`.

**Rerun.** The tester's script holds, with its trigger and without. The script of [an undone
drain](drain-undo-counts-a-removed-copy.md) waits for one of two witnesses to be `drained` beside three other nodes,
and so can no longer set its scene up. Only the word is withheld: the outputs move as before.

**Cost.** Retiring such a node takes a restart of the coordinators, as the manual always said.
