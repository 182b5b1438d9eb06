# A restore believed a rolled-back witness, and held nothing for a forgotten redo

Found by a model tester, on real processes.

**How it showed.** One witness was away at a redo, another came back on an old disk, and the third started late. The withdrawn outputs passed for good.

**Cause.** `forgotten.can_tell` counted restarted witnesses in full.

**Fix.** It asks `rules.missed`, as a single coordinator's start does. If a silent witness may alone know of a redo, every campaign is held. So that a node which is a moment late does not cause that,
the start first waits up to 10 s for it.

**A wrong guess.** We meant to hold campaigns when the late mark comes. But until then the withdrawn outputs would be delivered and fetched, and that witness may never come.

**Test.** `test_a_restarted_witness_does_not_speak_for_a_late_one` in `tests/consensus/test_forgotten.py`.

**Cost.** If one of three witnesses stays away and the others have restarted, the start after a restore takes 10 s more, and each campaign needs a `resume`.
