# A redo of an intermediate campaign filled the output area, and stopped the site

**How it showed.** A model tester found it. It committed in another order than the first run, so no task of the
step had all its inputs.

**Cause.** Tasks that run again kept their groups, and the pace took the outputs that they claimed for unwanted.

**Fix.** A claimed output is never unwanted. When the redo can start nothing for want of room, the tasks that have
some of their inputs are [dissolved](redo-more-files-never-read.md), and those inputs form tasks as they are.

**Test.** In `tests/core/steps/test_feeder.py`, `a_redo_in_another_order_does_not_fill_the_output_area`. The
tester's script holds, with its trigger and without.

**Cost.** Those tasks get new names, and may be smaller than was asked for.

**On the way.** An alarm was the plan, since ordering the redo by groups needs new scheduling. Dissolving made both
needless.
