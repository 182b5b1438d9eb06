# `status` during a large redo stopped all commits

**Found** by a model tester: 10.7 CPU-s without a commit at a million withdrawn outputs, and seven changes of leader at two million.

**Cause.** `succession.withdrawn` sorted all withdrawn outputs for each row, and again for each of the row's parents. The count of outdated outputs did the like.

**Fix.** `status` reads the counts of [the stored fact](../whether-an-output-stands.md), which is carried down in turns.

**Test.** `tests/core/outputs/test_review.py`, `a_review_takes_turns_and_nothing_stands_until_a_later_leader_has_ended_it`.
