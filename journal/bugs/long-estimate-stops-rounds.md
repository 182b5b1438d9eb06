# One campaign's long estimate stopped the probes and verdicts of all others for hours

A model tester found it on real processes. After a campaign with `estimate = "8 h"` had been alone in motion, another
got no probe for two hours.

**Cause.** The next round was set once, to a quarter of the shortest run time known at that moment, and never came
forward.

**Fix.** It is worked out again at each step. A campaign with attempts and no known run time counts with a mount's
time, and a first result counts before any fit. A probe that is due, or failures with nothing left to learn from,
bring it to within 5 s of the last round.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_long_estimate_does_not_put_off_the_probes_of_another_campaign`. It
fails without the fix. The tester's script now holds, with its trigger and without.

**Cost.** A pass over the running campaigns in each step.

**On the way.** A plain cap of 5 s would be over a million rounds in a simulated ten weeks. It would also end a
retry's wait for another host after 5 s, and shrink the window over which rates are measured. So where all running
tasks take hours, silent workers and waiting attempts are still looked at only four times in a run time.
