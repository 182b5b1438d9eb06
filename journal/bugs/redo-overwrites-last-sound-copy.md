# A redo let a partial output replace the only copy of a sound one at the destination

**Found** by a model tester, on real processes. A file was retired, the redo said that the merge would not be
made again, and after `abandon` a merge of the rest removed the delivered one.

**Cause.** A task with an abandoned input is dissolved, and the first of its heirs to be delivered removed its files,
whatever became of the other inputs.

**Fix.** The question is now asked when the files are about to go (`core/catalog/succession.py`). They go only once each
task at the head of the production that they stem from has got through the step again. That covers `abandon`, `retire`, a
cancelled step before it, a later `amend --replace-superseded`, and an heir that fails. An input that now has no file for the
step counts only if the old output was *condemned*: of the revision that the redo named, or made from an output that it
named. A flag stores that, in the bit that only linked campaigns had used.

**Tests.** `tests/core/outputs/test_replacing_in_steps.py`: `a_part_replaces_a_whole_only_once_the_rest_has_come`,
`a_later_amend_does_not_let_a_part_replace_a_whole`, and the four that say what `stays`. They fail without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** Old and new files lie side by side until the last heir has committed. If an input is given up, the old file stays
even if it is bad, as that of an abandoned task of a linked campaign does; `wait` names it and exits with 7. A redo makes one more pass over what it reaches.

**On the way.** The first fix refused such a redo in its review. That missed every input that was lost after the review, and
it is gone now. The next guess was that a stored "bad, or only made again" would settle it. It does not: a merge with one
bad input may be the only trace of a sound one. So the flag decides only the case of an input with no file. The test of a
failing heir at first passed without the fix, since its command wrote no output and every heir failed.
