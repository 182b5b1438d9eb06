# A first version passed for a lost third, once `path` had been changed

Found by a model tester, on real processes.

**How it showed.** Version 1 lay at plain paths, and version 2 under `redone/`. `path` got `{campaign}`, version 3 went there, and its files were lost. `collect` removed version 2.

**Cause.** The flag that an output is listed at a plain path does not say under which template. So version 3 was also looked for at the first template's plain path, where version 1 had the same size. A delete was misled alike, after a change back.

**Fix.** Only a release before 0.4.0 put a remade output at its predecessor's path. The flag is taken for that only if none of the campaign's templates can explain it otherwise.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_first_version_does_not_pass_for_a_third_that_has_a_plain_path_of_its_own` and the one after it.

**Cost.** An output that such a release put there is not seen, if it is superseded and `path` then gets `{campaign}` or `{attempt}`. Its delete needs `--unchecked`.

**What else was considered.** To compare checksums at plain paths would read large files within an order's time limit.
