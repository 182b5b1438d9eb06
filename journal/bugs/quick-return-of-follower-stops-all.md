# A follower that vanished and was back within seconds stopped all commits

Found by a model tester.

**How it showed.** No commit for 3 to 5 s from its return, and the healthy leader lost its term.

**Cause.** Removing a member stalls etcd's leader while a write to it hangs. The pause that avoids this went by the
process's own memory of being cut off, which a new process lacks.

**Fix.** Each coordinator asks the others for their standing twice a second, and notes those that fall silent without
refusing. A joiner waits until 11 s after the last such silence.

**What was tried.** Waiting after every start would have added 11 s to each step of a rolling restart.

**Tests.** `tests/consensus/test_membership_sick.py`.

**Rerun.** The tester's script holds, with its trigger and without. The stall showed in about half of the returns, and
the script makes four.

**Cost.** Such a follower is back up to 11 s later.
