# One heir of a dissolved task removed the file that another had just delivered in the old one's place

A model tester found it while attacking the fixes; e457525 did not have it. It took no fault. With `drop` the output was gone, and `wait` exited with 0.

**Cause.** Two fixes met. A step's task can now have several heirs, each of which superseded the same old file. And a removal was still a check and then a delete, which I had
[judged to need a paused node](paused-node-overwrites-fix.md): hashing a large file is pause enough.

**Fix.** The removal has a condition. In a folder the file is renamed aside and looked at again, and linked back if it is a new one. A store gets `If-Match`. Since not every store heeds that on a delete, the lookup also leaves each old
file to one output of a batch: to those that write to its path, or else to the first. Taking the name's reservation for a removal was rejected, since a writer that met it would be refused for a while.

**Cost.** Three more system calls for each removal. A crash between the rename and the unlink leaves a `.carousel-*.aside` file.

**Test.** `tests/storage/export/test_export_races.py`: the two `test_a_late_removal_spares_*`, which failed before, and `test_an_old_file_of_several_heirs_is_left_to_the_one_that_writes_to_its_path`. The tester's script now holds, with its trigger and without.
