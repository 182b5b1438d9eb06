# An old Bash ran a redirected loop that passed for quoted text

Found by a model tester, on real processes.

**How it showed.** `done < missing` committed after nested quotes, and inside `"$(...)"`.

**Cause.** [A fix for needless refusals](old-bash-refuses-script-with-no-loop.md) left out what seemed to be quoted.

**Fix.** The whole text is searched too.

**Test.** A case of `test_an_old_bash_is_not_given_a_script_in_which_it_would_go_on`.
