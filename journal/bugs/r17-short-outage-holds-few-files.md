# An outage of a site's library while only a few files were wanted had them held as unreadable

It was in the project's own records, and a model tester showed it on real processes: two files, 20 s of failed recalls, and both tasks waited for a `retry`.

**Cause.** The gateway blamed the site only after ten failures in a row, and the leader gives a file up after three.

**Fix.** A failure that would count against a file waits (`Gateway._accuse`). If the site serves another file meanwhile, it stands. Otherwise `tape/rest/witness.py` stages a file that the site has served before, and its fate decides.
The same goes for downloads that are refused or wrong, where the sound file is downloaded too.

**Traps.** A file that is still on the site's disk says nothing of the library, so only one that has left it is taken. One on the suspect's own cartridge fails with that cartridge, and would make a damaged cartridge an outage without end: so that evidence lapses after 240 polls. The repeated tries of the same few files had to stop counting towards ten, for the same reason.

**Cost.** A bad read is reported up to two polls later, or after one more recall if nothing else is being read. A damaged cartridge that is the only one read so far is blamed 240 polls later.

**Later.** At first the gateway knew only files that it had copied since its start, so an outage just after a start still held files. It now also tests with [samples of the inventory](bad-files-pass-for-an-outage.md).

**Test.** `tests/tape/test_blame.py`. The script holds, with its trigger and without.
