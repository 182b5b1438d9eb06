# The leader took a whole core while a visit waited for its age

A model tester found it at 81d249f5, with a script of this name. It used 16.9 s of CPU in 20 s, and sent the tape service an empty order in each step.

**Cause.** A visit stops at a drive's part of the cap, which may be under the site's `mount_bytes`. It was still offered to campaigns to fill up. Such a turn added nothing, and queued its campaign again.

**Fix.** Only a visit that would be given more reads is offered. A turn that adds nothing to an unmounted visit does not begin.

**Test.** `tests/core/recall/test_idle_steps.py`, `test_a_visit_that_waits_for_its_age_takes_few_steps`.
