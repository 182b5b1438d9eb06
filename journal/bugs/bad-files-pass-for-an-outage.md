# Ten bad files in a row, with nothing else left to read, pass for an outage of the site

**Open.** It is fixed wherever the inventory has another file that is only on tape. A model tester found it on real processes: twelve files of one cartridge failed, nothing was held, and `wait` never ended.

**Cause.** While the site counted as failing, the gateway probed only with wanted files, which were all bad.

**First fix.** It also stages a file that the site has served and that has left its disk, and blames the others if that comes: see [bug-r17-short-outage-holds-few-files.md](r17-short-outage-holds-few-files.md). That did nothing after a start of the gateway, or at a site with a large cache. There, bad files still passed for an outage, and a short outage for a few bad files.

**Second fix.** The file need not have been served: any that comes from tape shows that the library works. The leader sends the gateway up to 64 samples of the inventory, and others for each test.

**Traps.** A sample may be bad itself. Two files that were abandoned long ago would make every later bad file an outage without end, so it takes ten samples to convict the site for more than 240 polls. A sample's size and checksum may be wrong, so it says nothing about wrong bytes. The tests used to stop after those 240 polls, and so could not see a recovery; now only their failures cease to count.

**What is left, and why no fix is possible.** In the tester's scene the inventory has 24 files: twelve on the site's disk for ever, and the twelve bad ones. Take a second site, with twelve sound files there and a library that went down after the first cartridge. The two give the same answer to every call about every file of the inventory, but for the wording of an error, which the API leaves free. The first must hold the tasks and the second must not. The gateway waits, since that ends by itself if it was an outage, and the alarm now says that it cannot tell, and what to do if the files are bad. So the script still fails, and its control holds.

**Cost.** A message to the gateway for each test. A gateway that has served nothing now makes one more recall before it reports a bad read. If the inventory has only the damaged cartridge, and the site calls its files `TAPE`, they are blamed 240 polls later.

**Test.** In `tests/tape/test_blame.py`, `bad_files_are_blamed_though_the_site_has_evicted_nothing` and `an_outage_before_the_first_file_holds_nothing` fail without the second fix. `the_last_cartridge_is_blamed_at_a_site_that_evicts_nothing` is the tester's scene, and is expected to fail.

**Since fixed.** A file is [never convicted](../failing-files.md) now.
