# A flipped bit in a row's task made the leader remove a good copy and go on counting it

**How it showed.** A model tester found it. One bit of the `task` column flipped. One copy was left, with nothing degraded.

**Cause.** The leader's check went by the attempt alone, and its listing then took the row for a loser of the other task.

**Fix.** The check goes by the whole key. A listing that had losers collected is followed by a check, for a bit that flips while
the node runs. A repair that meets the same bytes under a wrong key mends the row, or a cluster of two nodes could never heal.

**Test.** In `tests/core/outputs/test_doubts.py`, `a_row_whose_key_is_damaged_is_not_counted`. The tester's script now holds, with
its trigger and without.

**Cost.** A check's messages are larger, and a listing that finds losers costs twice as much.

**On the way.** A checksum over the whole row would be surer, but changes the stored format and leaves old rows uncovered.
