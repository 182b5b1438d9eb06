# A cancel between hpss.sh's last move and its note left the file online for good

A model tester showed this on real processes.

**Cause.** A copy with no note polled as offline.

**Fix.** The note comes first, and is named after the copy's inode. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/tape/test_commands.py::test_a_copy_of_the_hpss_script_shows_even_if_its_stage_is_killed`.
