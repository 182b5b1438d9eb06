# A stage is excused for an output that `flock` holds and that it has yet to write

Found by a model tester, on real processes.

**How it showed.** `( flock 9; seq ...; echo r >&9 ) 9> {output}/sum | head` committed an empty file.

**Cause.** That passes for a mere lock.

**Fix.** **Open.** Up to the `PIPE` it makes the calls of [a sound script](lock-in-output-fails-stage.md). `required_outputs` tells them apart.

**Test.** An expected failure in `tests/worker/test_bash_rules.py`.
