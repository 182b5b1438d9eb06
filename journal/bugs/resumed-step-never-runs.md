# A large step never ran again after `suspend` and `resume`

**How it showed.** A model tester found it. It was `running`, with nothing ready and no alarm.

**Cause.** The feeder's window was full of tasks that had left the queue, and a full window queued nothing.

**Fix.** A full window queues its own tasks again after anything that may have taken them out.

**Test.** In `tests/core/steps/test_feeder.py`, `a_step_with_a_full_window_goes_on_after_a_suspension`. The
tester's script holds, with its trigger and without.

**Cost.** None.

**On the way.** Forgetting those tasks would have done too, but would read the ledger over and over during an
outage.
