# A checksum that `inventory add` gave to a staged file was never checked

A model tester found it: a damaged file was processed, and `wait` exited 0. Cause, fix and test are in [bug-new-checksum-spares-staged-copy.md](new-checksum-spares-staged-copy.md). The script holds, with its trigger and without.
