# A maintenance page with status 200 in place of each download had every task held

A model tester found it on real processes: 40 of 40 tasks were unreadable, with the cartridges blamed.

**Cause.** A download of the wrong size was a bad read of its file, and a success of the site.

**Fix.** After a wrong download, or a wrong size for an empty file, the gateway asks the door for a made-up name. If that is answered too, the site is failing and no file is blamed. A door that damages every file is caught by the sound file of [bug-r17-short-outage-holds-few-files.md](r17-short-outage-holds-few-files.md).
Counting wrong downloads towards the ten failures was rejected: an inventory with wrong sizes would pass for an outage. The sound file alone was not enough, since the outage may come before any file.

**Cost.** One more request for each wrong download.

**Test.** `tests/tape/test_blame.py`, the last two. The script holds, with its trigger and without.
