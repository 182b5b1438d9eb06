# A cut-off input commits through `<(...)`, and did so behind `bash -Eeuc`

**Open.**

**Found** by a model tester, on real processes. Both committed half of the lines of a cut-off archive.

**Cause.** The search for `-c` knew no capitals. Bash reaps a substitution and drops its status, even with
`pipefail`.

**Fix.** Only for the first: any letters may stand beside the `c`.

**Test.** `tests/worker/test_sound_scripts.py`, `test_a_pipeline_among_those_is_still_refused`. It fails
without the fix.

**Rerun.** The script still shows the substitution, and no longer the option. Its control holds.

**Cost.** None.

**On the way.** No sound rule was found for the substitution: `zcat` of a cut file and `grep` with no match
both write to a pipe and exit 1, and failing the second was itself reported as a bug.
`test_a_substitution_does_not_hide_a_failure` is expected to fail.
