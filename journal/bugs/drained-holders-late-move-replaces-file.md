# At a redirector, the late move of a drained node could replace a delivered file

Found by a model developer, as second reader of a changed test.

**How it showed.** At a redirector a node [removes the checked drafts of the holders that its order names](late-write-replaces-delivered-file.md#at-a-redirector).
With a real server, and orders that do not name the late node, its move replaced the file, over `davs://` and `roots://`. The bytes are the same, but the new file need not be on tape. The whole sequence was not run on a cluster.

**Cause.** Orders named the present holders, and those that had lost a copy. One that had handed its copy over in a drain was left out, since it can clear its own drafts away.

**Fix.** Every node that has held an undelivered output is named.

**Test.** `test_a_holder_that_has_handed_its_copy_over_is_still_named`, in tests/core/outputs/test_parcels.py.

**Cost.** One more removal for each such node, with each file that was committed before the hand-over and is delivered after it.
