# A dropped status, a caught crash or `| head` committed a cut output

**Fixed.** A task committed with exit 0 after one of its processes had failed. That happened:

- in a script, [before `&&`](failure-before-and-commits.md), [in a `$(...)`](failed-substitution-commits.md), [inside `main || exit`](checked-function-commits-cut.md) and [under a sourced `set +e`](sourced-function-ends-strictness.md);
- under [a dropped `Popen`](python-pipeline-commits-cut.md) and [tcsh](tcsh-pipeline-commits-cut.md);
- after [a crash that a program caught](root-segfault-commits.md);
- in a stage that `head` ended [before its first file](../lost-readers.md).

The failure could be the machine's: 24 of 32 runs with a real `EIO`, `ENOMEM`, `ENOSPC` or `EMFILE` committed.

**Cause.** The worker trusted whoever received a status, and guessed from a stage's files whether a broken pipe had done harm.

**Fix.** A failed process now fails the attempt unless every task of its revision has that failure. A caught fault is a crash, and only a plain filter may lose its reader.
[The design](../cut-outputs.md) has the evidence, the cost, and the four cases that no rule can decide.

**Tests.** `tests/worker/test_real_faults.py`, `test_bash_rules.py` and `test_caught_crashes.py`; `tests/core/tasks/test_usual_failures.py`.
