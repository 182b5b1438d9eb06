# Dropped outputs that a forgotten redo had replaced count as delivered after `resume`

Found by a model tester, on real processes.

**How it showed.** `drop`, a backup, a replacing redo, a restore, and `resume` without giving the redo again. The campaign was done, with all delivered, and the destination had only the redo's files.
So it was for outputs that had been delivered and then deleted, or removed as intermediates.

**Cause.** `resume` had only those outputs delivered anew that the nodes still keep. The old bytes are gone by the owner's redo, so what was wrong is the count.

**Fix.** If no redo of the family has been given since the restore, `resume` takes the drop back, with the record `DropsUndone`. Those outputs are then just like
[the ones that were dropped after the backup](r08-restore-calls-delivered-lost.md): lost, owed, and looked for at the destination. One that is whole there is delivered and dropped again. Any other stays lost, until a redo.
A step that is held with its parent would not be searched, and all its dropped outputs showed as lost meanwhile. So that `resume` is refused until the parent's.
Trying this showed [another bug](new-leader-never-seeks.md).

**Open** in two cases, in which `resume` says how many it does not look for.

- Some redo has been given since, but not every forgotten one. Nothing tells the two apart. To look then as well would call each file lost that its owner has moved on, for an owner who did just as the manual says.
- The destination has been removed, or has had another place or path. Nothing says where each output went.

**Tests.** In `tests/coordinator/test_superseding_restored.py`. `of_the_dropped_outputs_just_those_that_a_forgotten_redo_replaced_are_lost` runs a real cluster, and `wait` exits with 0 there without the fix.
`nor_do_those_count_as_delivered` is expected to fail. The tester's script holds, with its trigger and without.

**Cost.** Such a `resume` reads back all dropped outputs, even for a redo of one task. Until they are found, they count as lost, with the alarm. Files that a consumer has moved on stay lost until they are put back and the campaign is given `retry`.

**Cured** since, by [writing each path once](../write-once.md). The code and the tests named above are gone.
