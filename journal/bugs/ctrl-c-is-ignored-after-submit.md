# Ctrl-C did not end a wait in a process that had submitted

**Found by** a model tester.

**How it showed.** Ten presses did nothing to `submit --wait` or `results()`.

**Cause.** Polars installs its handler with `SA_RESTART`, so the kernel resumed the caller's wait, which had no timeout.

**Fix.** The caller waits a tenth of a second at a time.

**Test.** In tests/client/test_loops.py, `test_ctrl_c_ends_a_call_once_polars_is_imported`.

**What failed, and wrong guesses.** Restoring the handler after our import was rejected untried: a notebook may import Polars itself.

**Cost.** Ten wake-ups a second during a call.
