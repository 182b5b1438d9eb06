# A step's held tasks let its intermediate parent fill the output area

**How it showed.** A model tester found it. An unrelated campaign could not start.

**Cause.** With only held tasks left, the pace took all kept outputs for unwanted.

**Fix.** Only unclaimed ones are, so the parent stops at its share.

**Test.** In `tests/core/steps/test_feeder.py`, `the_outputs_that_held_tasks_claim_pace_their_maker`. The
tester's script holds, with its trigger and without.

**Cost.** The parent waits until the held tasks are retried or given up.
