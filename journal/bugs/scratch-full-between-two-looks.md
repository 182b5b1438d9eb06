# The scratch was full only between two looks

Found by a model tester, on real processes.

**How it showed.** A program filled the last 8 MB with a nameless file, ignored the error and closed the file. Up to 3 of 7 tasks committed a wrong count.

**Cause.** Looks come before the disk can fill at 10 GB/s, but no more often than every 5 ms. So the last 50 MB were only sampled.

**Fix.** With less than that free, every traced thread stops at each system call, and the shepherd looks each time. Whatever call frees the room, a look comes before it.

**Test.** `so_is_one_that_has_the_room_back_with_its_next_call`.

**Cost, and what else was considered.** Two stops a system call on a nearly full scratch, and a function's process is then seldom kept. Other disks pay nothing. A stop at every `close` would slow all programs, and miss `ftruncate` and `rename`. Holding removed files open would itself fill the disk. A margin of 50 MB would bar small disks. With those stops forced on, 672 of 675 tests of tracing passed. The others need a kept function, a command that runs while its shepherd is paused, or, it seems, a start within 0.3 s.
