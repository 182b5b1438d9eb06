# Three racing tests

Two of these made CI refuse a whole hand-in. A model tester traced the first two.

| test | why it failed | now |
| --- | --- | --- |
| `test_a_seal_makes_the_cluster_form_anew` | Two coordinators may each found a generation, and the later seal undoes the earlier. That is safe, and takes a number each time: 10, not 8 | Every coordinator must be in a generation above the seal, with all that was acknowledged |
| `test_the_files_of_a_node_that_never_returns_are_released`, and two beside it | With two slots the scheduler rightly stages six, seven or eight files, and the tests waited for seven. A copy that is still on order at the kill goes only at the write-off, after 60.7 s of the test's 60 | The scenes have enough slots that seven files must come. In the first, all seven tasks run before the kill, so nothing is on order. No limit has changed |
| `test_a_node_is_checked_if_its_word_of_a_loss_may_not_have_been_recorded` | It deletes a row behind the node's back, and a trigger then lowers the sum of the bytes. Once a second the node compares that sum with its own, finds a roll-back, and restarts. A read that met the restart got "the storage node is stopping" | The test puts the sum back, and requires that the node has not restarted |

A second reader found that the new scene leaves out the copy on order. That case now has a test of its own, with a limit within the promised five minutes.

The third was also too weak: after a restart a node is checked anyway, so the test could pass without its rule. A sleep of 0.98 s after the delete showed the restart at once.

## A fourth

`test_each_event_is_read_once_from_a_cursor` failed once in about ten runs, with `superseded` both before and after the successor's `delivered`. The manual allows an event to come twice, so the test now does too. The likely cause is that the redo and its campaign both retract the old output; that was not traced. No second reader has checked this change.
