# Outputs were delivered into a bare mount point, and dropped

A model tester found it on real processes. The destination was a share's mount point, and the share was unmounted for a while. Six of ten outputs ended up hidden under the mount, and `wait` exited with 0.

**Cause.** Any folder at the path was taken for the destination.

**Fix.** The first order gives the folder a random mark, `.carousel-folder/MARK/`, and the first delivery records it. A node checks it before and after each output. A catalog from before has no mark, and takes the folder
only if it is not empty.

I first wrote the mark as a file. But owners empty a destination with `rsync --remove-source-files`, and count its files; a folder survives the one and escapes the other. The root's inode number would need no mark,
but is not stable on every network file system, and a false outage for ever is worse. Letting `retry` accept a new folder was rejected, since people give it when they see an alarm; the alarm has a `mkdir` instead.

**Left.** If the share is away at the very first delivery, nothing can tell. The alarm rises once it is back.

**Cost.** A hidden folder in each destination, two `stat` calls an output, one record and one stored field. Two tests that listed a destination's entries now expect the mark.

**Test.** `tests/storage/export/test_folder.py`, `test_a_share_that_is_unmounted_gets_its_outputs_when_it_is_back`, which fails on e457525. The tester's script now holds, with its trigger and without.

**Later.** Both sentences under "Left" were wrong for a second campaign, which marked the bare folder as its own. [Mount points are now remembered](../write-once.md#the-bare-mount-point).
