# A node refused a copy for which the leader had set room aside

**Open,** and not traced. One of 2,300 fresh seeds of the trials on `427b21b` found it: `bench/trials.py 1 --changing --first 93200070` breaks "space credited twice". It has not been shown on real processes.

The node enforces its own share, so the cap held, and a refusal costs a second read. The seed has roll-backs, wipes, failovers and late messages. It passes on `f24c93a`, but plays differently there, since
[a lowered share](bug-restore-believes-rolled-back-share.md) now sends more messages. So the fault may be old or new, and may be the judge's.

**Test.** `tests/trials/test_trials.py` has the seed, which is expected to fail.
