# A `retry` superseded a cancelled step's delivered output, which nothing could make again

Found by a model tester, on real processes.

**How it showed.** The step had `drop`. A retried task joined an earlier group, and the step's manifests then listed nothing as standing.

**Cause.** `cascade.irreplaceable` took an output that the nodes no longer had for one that nobody had.

**Fix.** A delivered output counts, wherever it is.

**Test.** tests/core/steps/test_former_whole_groups.py, `test_a_cancelled_step_s_output_stands_though_only_its_destination_has_it`.

**Cost.** The group's further outputs wait for their owner's word, as they do without `drop`.
