# One bad sector near the end of a single coordinator's log, and `backup --from-disk` saved nothing

Found by a model tester, on real processes.

**How it showed.** "Holds no log", though nine tenths of it lay before the sector.

**Cause.** A start rewrites the log with one head, at its end, and only chains from a head were followed.

**Fix.** If the greatest head leads nowhere, the longest chain of entries from a base is saved. To write a head after each entry would not have helped the seeds that exist.
Its head claims no generation. Borrowing the last head's could date it after a restore that it lacks, and so hide the redos in between. A backup that was cut short for a bulk file had that mistake, and is mended too.
The command also says how many entries it left out.

**Test.** `test_the_entries_before_damage_to_the_seed_are_saved` in `tests/consensus/test_segments.py`. The script holds, with its trigger and without.

**Cost.** The restore of such a backup holds every campaign that the witnesses know to have been redone, even before it. Damage to the checkpoint's own record, at the very start, still leaves nothing.
