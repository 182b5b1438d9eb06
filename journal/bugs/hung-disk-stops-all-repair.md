# One node whose disk hung during an order to copy stopped every repair and drain

**How it showed.** A model tester found it. The target's fsyncs never returned, and it kept its connection. No output was copied
any more, to any node.

**Cause.** A round of repairs began only when every order had been answered, and an order ended only with its target's connection.

**Fix.** An order lapses when its target is not up, when its source falls silent or sick, or after 300 s plus a second for each
MB. Nothing waits for a lapsed order. Its answer still counts, or a slow order that always lapsed would never end. A silent node
is not chosen as a source, and a drain waits for a staying holder that is away but connected, as the manual says.

**Test.** In `tests/core/outputs/test_repair.py`, `an_order_that_is_never_answered_stops_no_repair`. The tester's script now
holds, with its trigger and without.

**Cost.** An output may be copied twice, which leaves a spare.

**Later.** The script says BUG again, though all its outputs are copied. It wants s1 to be `drained`, and s1 is one of a single coordinator's two witnesses.
That coordinator [cannot start without it](retired-witness-bars-the-restart.md), so `drained`, which means that the node may be stopped, was a wrong answer. The manual has always said that a needed witness stays `draining`.
To start with one witness of two [serves an old catalog](even-witnesses-serve-old-catalog.md), so no rule satisfies both scripts.
`test_a_disk_that_hangs_in_a_drain_stops_neither_that_nor_a_repair` takes its place, with each of its steps on real nodes. It asks that nothing counts on s1 any more, and that both sound nodes have every output.
