# A redo let a partial output replace the only copy of a sound one at the destination

**Found** by a model tester, on real processes. A file was retired, the redo said that the merge would not be
made again, and after `abandon` a merge of the rest removed the delivered one.

**Cause.** The review passed outputs that were gone from the nodes. A task with an abandoned input is
dissolved, and its heirs replace its files.

**Fix.** The review also refuses if such an output is delivered and its step would replace it.

**Test.** `tests/cli/test_replacing_in_steps.py`,
`test_a_redo_is_refused_if_a_part_could_replace_the_last_whole_copy`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** Such a redo needs `replace_superseded` off for that step.

**On the way.** One case is left: an input that the review could not know to be lost, and that is abandoned
during the redo. The catalog does not record whether a superseded output was bad or only made again.
`test_a_part_does_not_replace_a_whole_whose_input_is_given_up_later` is expected to fail.
