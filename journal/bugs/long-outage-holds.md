# A long outage of a tape site holds tasks, if the inventory has few cartridges

**Open.** A model found it when it [compared the promises](../promises-compared.md). The manual described it as a rule, and the known issues lacked it. 0.2.0 holds such tasks at once.

**How it shows.** Two cartridges, one wanted file, and a library that is down. After 240 polls the file's failures count, and its task is held until a `retry`. With no other file in the inventory, that is so from the start.

**Cause.** [The files that test the site](bad-files-pass-for-an-outage.md) may be bad themselves. If they are few, their failures are believed only for a time, or a damaged cartridge would be an outage without end.

**Not tried.** Such a site gives the same answers as one whose few cartridges are damaged, so any rule is wrong for one of them. A held task loses nothing, and has an alarm.

**Tests.** `nor_does_a_long_one_at_a_site_with_few_cartridges` in `tests/tape/test_blame.py`, and `an_outage_before_the_first_read_holds_no_file` in `tests/test_remainders.py`, are expected to fail.

**Since fixed.** A file is [never convicted](../failing-files.md) now.
