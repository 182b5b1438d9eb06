# A spare is deleted although the other copy has been lost since the delete was sent

**Open.**

A model tester found it on real processes. The spare's unlink was slow, and the other node lost its disk meanwhile.
The file is read again.

**Cause.** A delete is judged as it is sent, and cannot be called back.

**Tried.** Only thought through. No order can depend on another machine's disk at the moment of the unlink. Keeping
spares until their claims end would close it, but the proof against gridlock counts each file once, so they would have
to go when room is short, with the same race.

**Test.** `tests/scheduler/test_open_bugs.py`, `test_a_spare_whose_unlink_is_slow_is_kept_if_the_other_copy_is_lost`,
is expected to fail.

The tester's script now holds, probably because it slows an unlink under a name that the copy no longer has by then. The expected failure in `tests/scheduler/test_open_bugs.py` still shows the bug.
