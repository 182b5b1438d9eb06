# Uploads filled each leader's disk, and stayed there

A model tester found it on real processes. On disks of 400 MB, a thousand plans by a reader left two coordinators
waiting for room for good.

**Cause.** Up to 16 GiB were kept whatever the disk had, and only a leader removed any.

**Fix.** Uploads take no more of the disk than they leave free: the oldest go, or the new one is refused. All go at the
end of a term, and one that is refused goes at once. A client whose upload has gone sends it again.

**Test.** `tests/coordinator/test_bounds.py`, `test_uploads_leave_half_of_the_disk_free` and
`test_a_client_uploads_again_what_the_leader_has_dropped`. It fails on e457525. The tester's script now holds, with its
trigger and without.

**Cost.** An upload needs twice its size free.

**On the way.** A fixed reserve would have refused every upload on a small disk that works today.
