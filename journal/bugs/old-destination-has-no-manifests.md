# A destination that 0.3.0 had filled could not be linked

Found by a model tester, on real processes.

**How it showed.** `outputs --link` found no manifest for any output.

**Cause.** Such a place gets manifests only with further work, since it may be long out of use.

**Fix.** `collect` counts as such work, even with nothing to remove, and `--link` names it.

**Test.** tests/core/outputs/test_places.py, `test_a_collect_gives_manifests_to_a_place_from_before_there_were_any`.

**Cost, and what else was considered.** It takes that command. `--link` does not give it itself, since a viewer may link.
