# A campaign that only its group's limit has queued has no claims

A model tester found it at 81d249f5, with a script of this name. Eight staged files took 15 reads in a nearly empty buffer. **It is still open.** No output is lost or wrong.

**Cause.** A queued campaign has no claims, whatever has queued it.

**Why claims alone are no fix.** This is an argument, and no code was tried. Let a group have one campaign under way, and let the queued one read the same files, which are more than the cap.
With claims, each file that the first has finished stays for the second. The first then stops for room, and the second waits for the first to end. That is a gridlock in plain use.

**What would do.** Claims that are given while all the queued campaigns' shared files fit, and that yield by themselves once they do not. That needs a phase between `queued` and `active`, since the phase is how a new leader knows who is inside the group's limit.

**Test.** `tests/core/recall/test_group_limit.py`, `test_staged_files_stay_for_a_campaign_that_only_its_groups_limit_has_queued`, an expected failure.
