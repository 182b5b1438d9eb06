# Of two tasks that had shared a file, one removed it just as the other had replaced it

A model tester found it while attacking the fixes; e457525 has it too. With `drop` the new file was gone.

Its cause, fix and tests are those of [the heirs of a dissolved task](sibling-removes-the-new-file.md). The tester's script now holds, with its trigger and without.
