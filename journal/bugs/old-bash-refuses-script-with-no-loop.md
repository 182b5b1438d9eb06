# An old Bash refused scripts that were safe in it, and ran some that were not

Found by a model tester, on real processes.

**How it showed.** It refused `)}<` in an f-string, and `cmd | while ...; done > f`. It ran `done < <(cmd) > absent/x`, which committed.

**Cause.** One pattern searched the whole text, and only for a loop's first redirection.

**Fix.** Each end is paired with its beginning, and further redirections are read.

**Test.** Those for an old Bash in `tests/worker/test_bash_rules.py`.

**Cost, and what else was considered.** Leaving out quotes, comments and here-documents was undone. Another model tester hid a real loop from it with nested quotes, and inside `"$(...)"`, and that committed. So `; done < x` in such text is refused too, which is loud.
