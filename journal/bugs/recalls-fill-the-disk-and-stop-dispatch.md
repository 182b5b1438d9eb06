# Staged files took a disk under the mark that stops dispatch, so nothing could release them

**How it showed.** A model tester found it. Shares of 100 MB lay on disks of 300 MB. The buffer filled, both nodes called their
empty output areas full, and no task started again.

**Cause.** Dispatch stopped under 256 MiB free, whatever took the room, and the buffer knew only its share.

**Fix.** In `storage/space.py`, staged files count as free for that mark, down to 64 MiB. And a node refuses a copy that would
leave under 128 MiB, or under a tenth of the room if the output area may need that, so outputs still have somewhere to go.

**Test.** In `tests/storage/test_space.py`, `staged_files_leave_room_on_the_disk_and_never_stop_dispatch`. The tester's script
now holds, with its trigger and without.

**Cost.** A refused file is read from tape again. The leader still plans with the whole share, so a campaign that needs more of it
at once than the disk has will wait until the disk has room.

**On the way.** Refusing copies just above the mark for dispatch is simpler, but a disk with 270 MiB free could then stage nothing
at all.
