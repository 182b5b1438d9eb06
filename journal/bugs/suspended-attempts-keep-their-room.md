# The outputs of attempts that could no longer win stayed, and kept other campaigns from running

**How it showed.** A model tester found it. A campaign was suspended while its attempts had stored a copy. A new campaign's only
output then waited for room in areas that held nothing else.

**Cause.** Nodes were searched for such outputs at a cancel, at a last commit, and when 90% full. An area refuses a large output
well below that.

**Fix.** They are searched at a `suspend` too. A node also tells the leader when it has refused an output, and is then searched
each minute like a full one, which covers `abandon`, `defer`, redos and cancelled duplicates.

**Test.** In `tests/storage/test_space.py`, `outputs_that_can_no_longer_win_go_though_no_node_is_full` and
`a_node_says_that_it_has_refused_an_output`. The tester's script now holds, with its trigger and without, though it no longer gets
[lone copies](half-stored-outputs-fill-the-areas.md) to leave behind.

**Cost.** Nothing that we know of.
