# The site's disk: a stage took effect after its file had left the list

The bug was in no release. A tester saw 107% of the cap online, and no alarm.

A tape service was frozen while its `stage_command` blocked. The standby took over, and the campaign was cancelled. The poll said `offline`, so the standby took the files off the [list](../site-buffer.md#second-design-one-list-and-one-releaser).
The old command then brought the files online, and nobody released them. Repeated on real processes, that left 6 files online at a cap of 9.

## The cause

The list took a poll for proof that nothing more would happen to a file. A poll knows nothing of a command that has yet to reach the file. Three more faults had that cause:

- A frozen service's release came after the standby had pinned the file again.
- With no freeze at all: a stage failed late, and was run again on halves of its files. Those included files that the list had released, so they were recalled for good.
- Another user recalled a file before our command had reached it. The file was read and released, and then our command recalled it.

## The designs

| design | verdict |
| --- | --- |
| the standby looks at struck files again for a while | It cleans up after the cap has been passed, and no time is long enough |
| a command dies with its service's lease, and the standby waits that long | It rests on two clocks. A leader's failover would also end stages of hours |
| a durable note for each command, removed at its end | The note of a dead machine stays for ever. A release would need a block of a disk that may be full |
| the service locks a file for each command | A frozen service keeps the lock, and so stops its standby |
| **a permit, which the command's own wrapper locks and watches** | Chosen |

The service on duty has a permit: an empty file beside the list. A small process runs each stage and release. It locks the permit, checks that the permit is empty, and checks again four times a second.
A standby lengthens every other permit, and reads the list only once none is locked. The wrapper locks before it checks, and the standby revokes before it tests the lock. So one of them sees the other, whatever the timing.
A service keeps its permit from leader to leader. The simulated library takes the same lock around each change of its disk.

Within one service, a file is not released while a running stage names it. A cancel now returns only once the killed command has ended.

## The cost

Each stage and release starts Python once: 46 ms of CPU, on an overloaded machine. With a stage that blocks, a file keeps its room until its whole request has ended. That effect on the rate was not measured.
The file system's locks must hold across machines. Only one machine was tried, so NFS and Lustre were not.

If a whole machine is frozen, the file system drops its locks in the end. On waking, a command then runs until its wrapper's next check, which is due at once. Only the site could close that gap.

Tests: `tests/site/test_site_buffer_takeover.py`.
