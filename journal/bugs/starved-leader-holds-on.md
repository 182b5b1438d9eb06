# A starved leader that had been replaced kept its nodes for up to 44 s

**Who found it.** A model, in the checker's lab (`aimed`, seed 2701) on a machine with a load of 100 on 32 cores. `resumes` broke five times, with up to 14.5 s between commits.

**How it showed.** It would have been easy to put down to load. But the logs had the new leader elected 7 s *before* the old one said "no majority has answered for 2.6 s", and the nodes moved only then.
On real processes, with the leader on a twenty-fifth of a core and its etcd member stopped, another was elected after 2.8 s, and the old one let go after 44 and 47 s. Nothing committed in between, and nothing was lost.

**Cause.** A leader times its lease by a clock that leaves out its waits for a processor, so that a starved cluster keeps its leader. Its followers' clocks do not stand still with it. With its own member cut off, nothing told it that it had been replaced.
This may be what R23 saw: "a coordinator stopped answering for 6 to 18 s", always on overloaded machines, and a `status` of 22 and 28 s. Those logs were not kept.

**Fix.** A leader whose beats have had no answer for a lease of *real* time asks the other coordinators which epoch they have won, and ends its term on hearing of a later one. Nobody is blamed for being late, so a cluster that is starved as a whole still keeps its leader.

**What failed.** The first version asked only after a missed beat. A beat's own timeout is by the same slow clock, and it still held on for 6 to 8 s.

**Test.** `test_a_starved_leader_that_has_been_replaced_lets_go` in `tests/consensus/test_membership_sick.py`. On real processes it now lets go 0.5 s after the election.

**Cost.** None while beats are answered. One new route between coordinators.
