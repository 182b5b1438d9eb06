# An old Bash refused scripts that were safe in it, and ran some that were not

Found by a model tester, on real processes.

**How it showed.** It refused `)}<` in an f-string, and `cmd | while ...; done > f`. It ran `done < <(cmd) > absent/x`, which committed.

**Cause.** One pattern searched the whole text, and only for a loop's first redirection.

**Fix.** Quotes, comments and here-documents are left out, each end is paired with its beginning, and further redirections are read.

**Test.** Those for an old Bash in `tests/worker/test_bash_rules.py`.

**Cost, and what else was considered.** This is no full parser. A loop in quoted text, as for `eval`, is passed over as one in a sourced file is.
