# Open: a function's output is taken before a kept generator's `finally`

Found by a model tester, on real processes.

**Cause.** A living Python does not finalize what a module keeps. No fix has been tried.
