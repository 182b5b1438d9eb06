# Three gaps in the steps of the upgrade

A model tester followed the changelog to the letter, on real processes.

- **"Add the listings once more" brought retired files back,** and an old listing moved a repacked file to its old cartridge. That is what `add` is meant to do, so the step was wrong. It now asks for fresh listings,
  and for the retired files to be retired again.
- **A saved table of inputs from 0.2.0 is refused,** since the sample of its further columns gave way to [all their cells](r15-sparse-column-is-dropped.md). Accepting it would bring that bug back. The break has its line.
- **A storage node whose disk had no byte free did not start,** and said only "disk I/O error". A folder of 0.2.0 has no ballast to drop, and 0.2.0 does not start there either. The error now names the cause,
  and the first step asks for room. `tests/storage/test_outputs.py`, `test_a_node_that_cannot_start_on_a_full_disk_says_so`, fails without that.

The three scripts play the old steps, so they still show what they did.

**Cost.** None.
