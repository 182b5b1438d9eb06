# A campaign whose breaker had tripped got no probe while another's destination was dead

A model tester found it on real processes. Its script was lost with a machine, so a model rewrote it. The campaign's outage was over, and 120 s later it had committed none of its 20 tasks.

**Cause.** The attempts that waited for the destination had every slot, and gave way to no campaign that was `stalled`. A tripped one with ready tasks is, until a probe succeeds, and a probe may not wait on a busy worker.

**Fix.** A probe that is due counts as a task that wants a slot, in [the one rule for giving way](small-campaign-waits-behind-dead-destination.md).

**Cost.** An attempt is run again for the probe's slot.

**Test.** `tests/core/tasks/test_giving_way.py`, `test_they_give_way_to_a_probe`, fails without the fix. The script holds whether or not the other campaign is held back, and in its control.
