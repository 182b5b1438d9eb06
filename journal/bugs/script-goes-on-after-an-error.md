# A script went on after an error in an expansion, and committed

`for h in 06 07 08 09; do echo $((h + 1)); done`, with any line after it, committed two of its four lines. A here-document with an indented end swallowed the rest of the script, which committed too.

**Cause.** After an error in arithmetic or a subscript, Bash drops the command at the top level and reads the next, even under `-e`, and runs no `ERR` trap.

**Cure.** The lines are one command, `{ ... }`, so there is no next. The price is that they are parsed at once, before an alias or `extglob` can take effect. That fails loudly.
`eval` and `source` go on just as a file does. `( source FILE )` stops, but `$$` is then another process, and `pkill -P $$` would end the script itself.
A file that the script sources still goes on after such an error in its own top lines.

**Test.** `test_a_script_that_bash_runs_only_in_part_does_not_commit` in `tests/worker/test_command.py`.
