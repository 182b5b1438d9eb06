# A campaign with no room for its next file kept others from that cartridge

A model tester found it on real processes. A campaign that needed 20 kB of other files committed nothing, with 100 kB
free.

**Cause.** A cartridge on which one campaign's visit could not begin was closed to the rest of that pass. Their own
visits would have stopped at the same file, too.

**Fix.** If no visit can begin, each campaign that has room tries those cartridges with only its own files.

**Test.** `tests/core/test_scheduler_isolation.py`,
`test_a_campaign_with_no_room_for_its_next_file_does_not_block_the_cartridge`. It fails without the fix. The tester's
script now holds, with its trigger and without.

**Cost.** One more mount of that cartridge, by a drive that would have been idle.

**On the way.** A list of closed cartridges for each campaign, as was suggested, would not have been enough.
