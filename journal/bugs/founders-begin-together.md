# After a power cut, two coordinators kept forming rival generations

Found by `test_a_witness_that_is_needed_may_be_slow_to_seal`, which failed once under load: after a minute, both waited for generation 7.

**Cause,** by reading. The second in line may try 5 s after the first. But that time ran beside the 5 s that a cold start gives an absent coordinator, so both began at the same moment.
A slow witness then answered both together, each took its own generation, and the next round was the same. The 10 s for a late witness after a restore did likewise. Nothing could be lost.

**Fix.** The turns begin once the waits that all share are over.

**Test.** `tests/consensus/test_gate_turns.py`, in which both began in the same second.

**Cost.** If the first in line is sick at such a start, the next begins 5 s later than before.
