# While 300 failing releases were being halved, reads stopped with no trouble reported

Found by a model tester, on real processes.

**How it showed.** Second copies went unread for about 150 polls.

**Cause.** [Halving](one-file-keeps-its-neighbours-pinned.md) takes a poll for each call that gets 403, and only its finished parts counted as stuck.

**Fix.** A hold counts from its first failed release.

**Test.** `test_pins_are_trouble_while_their_release_is_still_being_halved`.

**Cost, and what else was considered.** Halving all parts at once would be quicker, but would send hundreds of calls to a site in trouble.
