# Outputs that were only looked for took room, and broke up a step's groups

Found by a model tester, on real processes. [The search for dropped outputs](dropped-and-replaced-counts.md) had brought it in.

**How it showed.** After `resume`, with the dropped files moved on, a running campaign stopped for 5 s, and its step then merged 2 outputs and not 4, in a nearly empty area.

**Cause.** The pacing counted every output without the flag `DROPPED` as waiting on the nodes.

**Fix.** It leaves out [those whose drop was taken back](found-output-loses-copies.md), unless a spare copy has been found. So finding one at the destination no longer lowers the count.

**Test.** `tests/coordinator/test_superseding_restored.py`, `outputs_that_are_only_looked_for_take_no_room_from_their_campaign`.

**Cost.** Such a campaign's outputs take longer to count, and are counted anew when one of those moves.
