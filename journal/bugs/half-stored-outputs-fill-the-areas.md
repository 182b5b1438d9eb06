# First copies of different attempts filled every output area, and nothing committed again

**How it showed.** A model tester found it. With 32 slots, outputs of 300 kB and three areas of 1 MB, a campaign that delivers and
drops stood still after a few commits.

**Cause.** A worker kept its one copy while it waited for room for the second, and new attempts raced it for any that came free.

**Fix.** A worker has two nodes hold room (`HoldRoom`) before it stores on either, and gives a lone hold back at once. A hold ends
after a minute. Outputs of up to 64 KiB do this only for a minute after any refusal for want of room, since it would double their
requests. A node that has a small output already also renews its receipt without asking for room again.

**Test.** In `tests/storage/test_space.py`, `outputs_that_wait_for_room_do_not_keep_each_other_out`,
`room_that_is_held_and_not_used_comes_back` and `a_small_output_s_receipts_are_renewed_on_full_nodes`. The tester's script now
holds, with its trigger and without.

**Cost.** One more round trip for each large output, and one new request.

**On the way.** The obvious cure is to give the first copy back. But a request that removes an output would let any worker remove
a committed one, and the bytes would be sent again and again.

**The copies of lost attempts.** What an attempt has stored stays while it may win, even when its worker is gone, and could keep the
output of its task's next attempt out for good. When an output waits for room, the leader now raises its task's floor to the oldest attempt
that is still running (`AttemptsVoided`), and the earlier ones' copies are collected. Raising it when an attempt ends would also void an
older duplicate that is well. In `tests/core/outputs/test_room.py`,
`what_a_lost_attempt_has_stored_makes_way_for_its_task_s_next_output` shows it.
