# A trial whose outputs did not fit filled the output area, and stopped all campaigns

A model tester found it at 81d249f5, with a script of this name. `wait` did not end, and an unrelated campaign had 0 of 10 commits.

**Cause.** The first guess was the buffer. But outputs that await approval were never weighed: a withheld delivery queue asked for a sweep that never comes. So the campaign never counted as backed up, and the nodes' own limit was excused again and again. The hold of a restore took the same path.

**Fix.** A commit to a withheld queue has its backlog weighed. The trial then stops at half of the area, is `held`, and `why` names `approve --anyway`.

**Test.** `tests/core/campaigns/test_trials.py`, `test_a_trial_whose_outputs_fill_their_part_of_the_area_is_held_and_leaves_the_rest`.
