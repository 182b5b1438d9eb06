# A Python pipeline commits though its first program has failed

**Ended** by [the usual list and its two companion rules](../cut-outputs.md). The rest of this entry describes 0.5.0.

Found by a model tester, on real processes.

**How it showed.** `p = Popen(zcat); run(sort, stdin=p.stdout, check=True)` committed a cut output.

**Cause.** Python reaps a dropped `Popen` with `WNOHANG`, and so receives the status and discards it.

**Fix.** **Open.** A sound program that calls `p.poll()` and handles the failure makes the very same call, so no tracer can tell them apart. The manual's rule is that a status which a program receives is its own affair. Check `p.wait()`, or write the pipeline in the script.

**Tried.** Python itself knows the difference: with `PYTHONWARNINGS` it names each `Popen` that is dropped unawaited, and the tracer knows how that process ended.
The warning came for two of six faulty programs, and not after `with`, `communicate()`, an unchecked `wait()` or a program's own filter of warnings.
It also came for three of four sound ones, such as `os.popen("git describe").read()` outside a repository. That line and the faulty `os.popen("zcat cut.gz").read()` differ only in what the text is for, so no fix is possible.

**Test.** An expected failure in `tests/worker/test_bash_rules.py`.
