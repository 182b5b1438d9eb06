# Open: a restore believes a rolled-back witness

Found by a model tester, on real processes.

**How it shows.** One witness was away at a redo, another comes back on an old disk, and the third starts late. The restore holds nothing, and the withdrawn outputs pass for good.

**Cause.** `forgotten.can_tell` counts restarted witnesses in full, unlike `rules.vouch`, and a late witness's mark is never looked at.

**Considered, and not tried.** Asking `vouch` there would hold every campaign whenever a coordinator starts a moment before its last witness. Holding campaigns when the late mark comes looks right. The script is in tests/open_bugs.
