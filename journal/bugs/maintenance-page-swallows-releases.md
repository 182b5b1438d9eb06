# A release that a maintenance page answered with 200 counted as done

Found by a model tester, on real processes. The files stayed pinned at the site, and `library pins` did not list them.

**Cause.** The body of the reply was ignored.

**Fix.** A reply that is neither empty nor JSON is no reply, so the pins stay on record as `release_reply_lost`. The release is not
repeated, since it may have been carried out, and on EOS a second one takes another user's hold.

**Test.** `tests/tape/test_left_pins.py`, which failed without the fix.

**Rerun.** The script holds, with its trigger and without.

**Cost.** A site that answered releases in plain text would have pins listed that are gone. None of the simulated dialects does.
