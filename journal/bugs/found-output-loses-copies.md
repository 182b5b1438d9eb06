# An output that was found at its destination lost its good copies

Found by a model tester, on real processes. [The search for dropped outputs](dropped-and-replaced-counts.md) had brought it in.

**How it showed.** A restore forgot a redo, and the campaign had one dropped output. Others had moved to new holders since the backup, and those were down at `resume`.
The destination showed these outputs, so they were dropped, with or without `drop`, and the nodes deleted them on their return. A step that had yet to read them was held.

**Cause.** One flag of the campaign said that drops had been taken back, so any output that arrived with no holder was dropped.

**Fix.** The campaign's facts have a bit for each task. All eight bits of the column of flags are taken.

**Tests.** In `tests/coordinator/test_superseding_restored.py`: `only_an_output_that_had_been_dropped_is_dropped_for_being_found`, and `a_second_restore_leaves_the_drops_that_the_first_took_back_marked`.

**Cost.** One bit a task in each checkpoint, for a campaign that has had such a `resume`.
