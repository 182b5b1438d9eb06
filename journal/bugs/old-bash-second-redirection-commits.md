# An old Bash ran a loop whose second redirection failed

Found by a model tester, on real processes.

**How it showed.** `done < <(cmd) > absent/x` skipped the loop, and the rest committed.

**Cause.** Only a loop's first redirection was read.

**Fix.** [Further ones are too](old-bash-refuses-script-with-no-loop.md).

**Test.** A case of `test_an_old_bash_is_not_given_a_script_in_which_it_would_go_on`.
