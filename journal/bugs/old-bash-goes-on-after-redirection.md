# Bash 4.4 goes on after a loop's redirection has failed

**Open.** **Found** by a model tester. `while read ...; done < absent` commits a table with only its heading. Bash 5.1 stops.

**Cause.** That Bash applies neither `-e` nor the `ERR` trap to a compound command's redirection.

**Tried.** It leaves `$?` at 1 and `PIPESTATUS` at 0, which a `DEBUG` trap can see. So does `!`: the trap caught the broken line, and failed three of four sound ones, such as `if ! true; then ...; else ...`.
A worker could refuse that Bash, but no `script` would then run on RHEL 8.

**Test.** `tests/worker/test_bash_rules.py`, which is expected to fail. It needs `OLD_BASH`.
