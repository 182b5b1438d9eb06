# A sourced file's `set +e` let every later failure of a script pass

**Ended** by [the usual list and its two companion rules](../cut-outputs.md). The rest of this entry describes 0.5.0.

**Found** by a model tester. `xz` failed after such a set-up file, and its cut output committed.

**Cause.** The script relied on `-e`, which any file can turn off.

**Fix.** Bash runs the `ERR` trap even then. The trap turns `-e` on again if no sourced file or function of one is running, and the script's own text never turns it off.

**Test.** `test_a_sourced_file_cannot_make_a_script_go_on_after_a_failure`, and the one after it.

**Not chosen.** `trap 'set -e' RETURN` would fail the sound `set +e; source FILE; probe`, and misses a function such as `conda activate`. A `DEBUG` trap would run before every command, and fill the log under `set -x`.

**Scripts with their own `set +e` or `eval`.** A second model tester showed that the first fix overrode a `set +e` in text that `eval` ran. Others showed that the sourced one then held in a subshell,
in a function, after `# eval` in a comment, and after `--log-level DEBUG` near a `trap`. Now aliases note each plain `source` that begins with `-e` on, and the script's own `set` or `eval` takes the note back.
While it stands, the traps turn `-e` on again, in that shell and at that depth of calls. Without the depth, a function from `eval "$(hook)"` could not have lifted `-e` for its own probes.

**Left.** After the script's own `set` or `eval`, and until its next plain `source`, a `set +e` holds that comes from a sourced function, from `\. FILE` or from a `source` inside the `eval`. A function's also holds at another depth, or if a `set +e` stands in quotes.
To the traps, the faulty `eval "$(echo source FILE)"` and the sound `eval "$(echo set +e\; source FILE)"` are the same. A `DEBUG` trap would see the text, but must run before every command.
A function named `eval` or `set` would break `eval set -- "$options"`. With `set -T`, a library's own `RETURN` trap would run too early. `tests/worker/test_bash_rules.py` has an expected failure.

**Tried for what is left.** A `DEBUG` trap that turns `-e` on again unless the script's own text ran the `set +e`, on six faulty scripts and ten sound ones:

| | catches | fails sound ones | 50,000 empty commands |
| --- | --- | --- | --- |
| as it is | 0 | 1, which sources a `set +e` on purpose | 0.16 s |
| the trap | 4, none in a function or subshell | 4, such as the script's own `f() { set +e; }`. It also writes into a `BASH_XTRACEFD` | 5.6 s |
| with `set -T` | 6 | 4, such as a library whose `RETURN` trap then removes its file too early | 6.8 s |

**Why no fix is possible.** `source lib; lenient; COMMAND; strict` is sound if `lenient` is there to lift `-e`, and faulty if it does so by accident. The text is the same, and 0.4.0 commits it.
