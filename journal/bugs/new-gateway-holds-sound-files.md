# A spell of wrong bytes holds sound files if the gateway has been served none

**Open.** A model tester found it on real processes. The gateway was restarted in good order, and the site then spoilt every download for 40 polls. All 24 sound tasks were held, and none without the restart.

**Cause.** Only a file that has been served can test a wrong download, since a sample's entry may be as wrong as the suspect's. The gateway forgets those when it stops, and with none it blames at once.

**Not tried,** for lack of time. Served files could be kept in the gateway's record, which changes its format and would not help a first campaign. Or blame could wait for 240 polls, which would delay the news of a wrong inventory by four hours.

**Test.** `test_a_new_gateway_blames_no_file_while_all_come_wrong` in `tests/tape/test_wrong_bytes.py` is expected to fail.

**Since fixed.** A file is [never convicted](../failing-files.md) now.
