# A lock file in the output failed a stage before `| head`

Found by a model tester, on real processes.

**How it showed.** `( flock 9; ... ) 9> {output}/.lock | head` failed.

**Cause.** [An earlier fix](locked-output-before-head-commits-cut.md) took every empty, locked output for one whose bytes are in a buffer.

**Fix.** That holds only if a program has locked the file for itself, and its name does not end in `.lock`.

**Test.** The sound script with two `flock` in `tests/worker/test_roles.py`.

**Left.** `( flock 9; seq ...; echo >&9 ) 9> {output}/sum | head` commits an empty file. Up to the `PIPE` it is the sound script: a stage that has yet to write. `tests/worker/test_bash_rules.py` has it as an expected failure.
