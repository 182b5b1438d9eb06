# A claimed copy was deleted because its read rested on a correction that was lost

A seeded trial found it. `bench/trials.py 1 --first 73000181 --changing` broke promise 1 at e457525, as 1 of 5,100
fresh seeds.

**Cause.** A leader that had been deposed, and did not know it, applied an `inventory correct` and at once ordered the
file with its new size. The correction never became durable. Its successor found a copy of the wrong size, and deleted
it. Had only the checksum changed, it would have served those bytes as the old file.

**Fix.** Tape orders and assignments wait until a correction is durable, as they do for new files (`core/outbox.py`).

**Test.** `tests/core/buffer/test_copies_cap.py`, `test_no_read_rests_on_a_correction_that_is_not_durable`. It fails
without the fix.

**Cost.** One append's delay after a correction.

**On the way.** By the time it was looked at, other changes had moved the seed's timing, and it passed by luck. So it
was traced on e457525, where this one line makes it pass.
