# A redo of `NAME.shared` superseded the step's outputs, and did not remake their removed inputs

Found by a model tester, on real processes.

**How it showed.** The dry run spoke of one file from tape. Then all ten tasks were held, and `wait` exited with 3.

**Cause.** One linked campaign reads tape for one family, here the supplier's. A second redo was checked to be possible, and neither run nor mentioned.

**Fix.** The command goes on with that redo, as `NAME.inputs-N`, and its dry run counts it. So does a repeat of the command, which covers a failover between the two. Running it first was not built: the step could have used up the new inputs with the old copy.

**Test.** `test_a_redo_of_a_shared_file_remakes_the_step_s_removed_inputs`, in `tests/cli/test_steering_redo_review.py`.

**Cost.** If the caller and the leader are both lost between the two, the step is held, and `why` names `--missing-inputs`.
