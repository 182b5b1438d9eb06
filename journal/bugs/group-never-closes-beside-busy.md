# Beside a campaign that wanted slots, a step's group never closed for want of room

A model tester found it on real processes. An intermediate parent's outputs grew, so the nodes refused them until a half-full group had been merged. Its tasks ran to their end, gave way and ran again, 83 times for 6 commits, and the other campaign got almost no slot.

**Causes.** A group closes once [the lack of room has lasted 5 s](brief-lack-of-room-closes-group.md). The waiting attempts were the only sign of that lack, and they gave way at once. Behind that was a cause that 0.2.0 has too: the parent took the freed slots back. It had a higher priority than the other campaign, and a step weighs no more than the lowest.

**Fix.** Attempts give way only after those 5 s, or at once if the area is already known to be too small. A campaign whose attempts give way hands back those that wait on workers, and comes last in dispatch until the slots have been handed on. That goes for [every such campaign](small-campaign-waits-behind-dead-destination.md), since one with a dead destination and a higher priority had the same flaw.

**Tried first.** Coming last for 15 s. The production then moved, but too slowly for the script.

**Cost.** Up to 5 s before a step gets such a slot.

**Test.** `tests/core/tasks/test_giving_way.py`: the tests of a group and of priority fail without the fix. The tester's script holds with its defaults, with one slot and equal priorities (in 50 s, where 0.2.0 takes 48), and in its control.
