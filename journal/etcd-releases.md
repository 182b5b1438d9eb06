# Which releases of etcd to run

## The problem

etcd's makers ended their support of 3.4, which the manual recommended and the tests ran. The check at a start looked only at the minor version, so it took releases that can lose commits.

## Where 3.5 comes from

conda-forge ends at 3.4.16, and Debian 12 has 3.4.23. Debian 13's 3.5.16 needs only the C library, and runs on Debian 12. So `scripts/unpack-etcd` fetches that package there, through apt with lists of its own, in 8 s.

All 287 tests of the log and the stored formats gave the same results on it, with no change. Four of the stored clusters have etcd's databases, and the two that we opened were written by 3.4.
A new test moves a log from a real 3.4.23 to 3.5.16 and back, both in turn and with all members killed.

## Which are refused

These faults are from etcd's change logs and its table of robustness findings.

| fault | mended in | here |
| --- | --- | --- |
| After a kill under load, a member lacks committed transactions | 3.5.3 | Refused |
| A crash in a defragmentation leaves members at different revisions | 3.5.6 | Refused. We defragment after `NOSPACE`. 3.5.6 is also the makers' least for production |
| Corruption in a defragmentation, and of the applied index | 3.4.4, 3.4.8 | Refused |
| A cluster of one member loses a confirmed write in a crash | 3.4.21, 3.5.5 | Accepted in 3.4. A cluster has three or more members, and replaces one at a time, so it never has a lone voter. Refusing would stop those who run conda-forge's 3.4.16, for no gain |
| A defragmentation that meets an arriving snapshot may corrupt a member | 3.4.38, 3.5.23, 3.6.5 | Accepted, since no release in Debian 12 or 13 has the cure. Entries have checksums, and a member that fails one is rebuilt |
| A stale read after a pause | 3.4.42, 3.5.28, 3.6.9 | Accepted for the same reason: see below |

## One read had to be fresh

Appends and elections compare and write in one transaction, so a stale read only makes them fail. But before a leader trusts a witness that has restarted, it checks that it still leads, and that check was a read.
A paused and deposed leader with a stale answer would have given an empty witness an old mark, as if it were current. We did not see that happen: it was found by reading the makers' list against our calls.

The check is now a transaction with the delete of a key that never exists, which etcd puts through its log. It costs one write for each witness that a leader meets anew.
`test_a_stale_read_confirms_no_deposed_leader` plays the stale read.
