# Tracing still cut `pwritev2` to a pipe, and `recvmsg` with `MSG_WAITALL`

Found by a model tester, by reading.

**How it showed.** Each returned short after an ignored signal, which by hand never arrives.

**Cause.** The [resumer](../resuming-cut-calls.md) did not know them.

**Fix.** It finishes both, unless the first has flags or the second takes descriptors.

**Test.** Their cases in `tests/worker/test_resuming.py`.
