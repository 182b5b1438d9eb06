# A step that read a step's sample never ended after a redo

Found by a model tester, on real processes.

**How it showed.** The redo said that the sample's outputs would not be made again. The later step was `running` for ever.

**Cause.** A superseded task that will never run again counted as given up only if its step was cancelled.

**Fix.** `Versions.states` says the same of a sample. The later step's tasks are dissolved, and it ends with its inputs missing. The first try worked.

**Test.** `test_a_step_on_a_sample_ends_after_a_redo`, in `tests/core/steps/test_cascade_lacking.py`.

**Cost.** None. A step that hangs so ends under the next leader.
