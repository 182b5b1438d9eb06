# A second renewal gave only what was left of the first one's overlap

Found by a model tester, on real processes.

**How it showed.** A minute into an overlap of three days, a storage node and the tape service exited, refused by a coordinator that had the first renewal's files.

**Cause.** `ROLE.earlier` held one token: the one being shown, which was still from before the first renewal. When its time ended, holders jumped to the newest.

**Fix.** The file holds each replaced token in turn, with its own end. To refuse a second renewal would have made an operator wait out the first.

**Test.** `test_a_second_renewal_gives_its_whole_overlap_to_servers_with_the_first` in `tests/net/test_renewal.py`. The script holds, with its trigger and without.

**Cost.** None. A file with one line is read as before.
