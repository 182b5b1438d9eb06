# A redo for a step that read `STEP.shared` put a calibration in the place of another campaign's output

**Found** by a model tester, on real processes. The redo became a member of the wrong family, which then had 4
of 3 tasks committed.

**Cause.** `source_of` had two meanings: what stands for a whole production, which follows a supplier to its
step, and the campaign whose tape files a step stems from, which must not.

**Fix.** `head_of` has the second meaning, for the linked campaign, the search for missing inputs and the
manifest. A supplier is refused as a new step's parent; stored steps of that kind now work.

**Test.** `tests/core/steps/test_shared_files.py`, `test_no_step_reads_a_supplier`.
`tests/core/campaigns/test_redo_stored.py`,
`test_a_step_on_a_supplier_has_its_inputs_made_again_by_that_supplier`. It fails on e457525.

**Rerun.** The script holds, as the step is now refused; the test covers a stored one. The control holds.

**Cost.** A step that read a supplier lists the files in its own `shared` instead.

**On the way.** A catalog in which such a redo has run keeps the wrong output until that task is redone.
