# A slow machine stopped all commits, if its member led etcd

In the lab's `partial 371`, on overloaded cores, a leader at 2 Mbit/s lost its lease. So did its sound successor, and nothing was committed for 19.7 s. On quiet cores that seed gave 2.8 s, which suggested that only the load was to blame.

**Cause.** etcd has a leader of its own, through which every write passes. Only the cluster's leader ever tried its own speed. A slow follower that led etcd kept that lead, cost each sound leader
its lease, and then won the election, being nearest to the log. The lab meets this only by chance. Moving etcd's lead to the victim first showed it on quiet cores too.

| A follower that leads etcd has 2 Mbit/s for 30 s | cores | longest gap in each try, s |
| --- | --- | --- |
| as it was | overloaded | 7.1, 7.6 |
| | quiet | under 1.2, but a sound follower lost its member |
| a trial after a late read, then etcd's own transfer | overloaded | 5.0, 10.4 |
| | quiet | 6.4, over 20; it never moved the lead |
| **a trial every 3 s too, and a pause of the member if the transfer fails** | busy | under 1.2 three times, with no election; it acted within 3 s |

The likely reasons for the second design's failure: reads are quickest at etcd's leader, and a transfer needs a member that has caught up over the slow link. A leader's own hand-over failed once in that run, and now has the pause too.
Killing the member would also force an election, but it would then fetch the whole log over that link.

**Left.** A process that waits for a processor does not judge its link, so on overloaded cores the gaps remain.

## Trials filled the only link

A model tester killed one of the two sound coordinators, and commits then nearly stopped for as long as the third was slow. The first guess was the pause of its member, but it showed without one too.
Each survivor found both peers slow, sent three echoes of 256 kB each way over the link that every write now needed, found no rival, and began again a second later.

A trial now begins with an empty echo. If too few answer that, the rival is sought first, and without one nothing more is sent.
Skipping the trial altogether was rejected, since a slow leader that alone cannot reach one follower must still hand over. Longer pauses would have left the first trials' seconds.

With four engines committing and a `submit` of 30 kB every 0.3 s, the commits in the 4 s from 10 s after the kill rose from 5 and 5 to 233 and 156 (a follower killed, and the leader).
A second run gave 226 and 41. One gap remains, of 3 to 10 s in those four tries, while the slow link is noticed and a leader is elected over it.
