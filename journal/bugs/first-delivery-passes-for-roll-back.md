# A first delivery waits for a right that only a roll-back needs

**Open.** A model tester found it on real processes, in the refusal that keeps a late replacement from a roll-back. A task's outputs
were A, B and A again, and the key could not list uploads. The delivery waited, with an alarm that names the right, though B had never
been on its way to that bucket. Nothing is lost.

**Cause.** The node goes by the task's superseded outputs. Nothing records whether one of them was ever ordered as a replacement.

**Weighed.** Going by this order's `replace_superseded` misses an earlier redo that had it, and then the only copy can be overwritten.
That was worse, so the refusal stays.

**Test.** `test_a_first_delivery_needs_no_right_to_list_uploads` is expected to fail.

**Cured** since, by [writing each path once](../write-once.md). The code and the tests named above are gone.
