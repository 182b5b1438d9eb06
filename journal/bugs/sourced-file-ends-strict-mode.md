# A sourced file's `set +e` let every later failure of a script pass

**Found** by a model tester. `xz` failed after such a set-up file, and its cut output committed.

**Cause.** The script relied on `-e`, which any file can turn off.

**Fix.** Bash runs the `ERR` trap even then. The trap turns `-e` on again if no sourced file or function of one is running, and the script's own text never turns it off.

**Test.** `test_a_sourced_file_cannot_make_a_script_go_on_after_a_failure`, and the one after it.

**Not chosen.** `trap 'set -e' RETURN` would fail the sound `set +e; source FILE; probe`, and misses a function such as `conda activate`. A `DEBUG` trap would run before every command, and fill the log under `set -x`.

**Left.** A script that says `set +e` itself is left to Bash's rules throughout. So is one whose `ERR` trap has been replaced, and one with an `eval`:
a second model tester showed that the first fix overrode a `set +e` in text that `eval` ran. All three are expected to fail in `tests/worker/test_bash_rules.py`.
