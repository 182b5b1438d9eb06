# A Python pipeline commits though its first program has failed

Found by a model tester, on real processes.

**How it showed.** `p = Popen(zcat); run(sort, stdin=p.stdout, check=True)` committed a cut output.

**Cause.** Python reaps a dropped `Popen` with `WNOHANG`, and so receives the status and discards it.

**Fix.** **Open.** A sound program that calls `p.poll()` and handles the failure makes the very same call, so no tracer can tell them apart. The manual's rule is that a status which a program receives is its own affair. Check `p.wait()`, or write the pipeline in the script.

**Test.** An expected failure in `tests/worker/test_bash_rules.py`.
