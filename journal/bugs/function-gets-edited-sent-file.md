# A function's tasks got a sent file as an earlier task had edited it

A model tester showed this on real processes.

**Cause.** All calls of a runner shared one copy, which was never checked again.

**Fix.** The files are compared before each call, and a change brings a new runner. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/worker/test_sent.py::test_a_function_never_gets_a_sent_file_that_an_earlier_call_has_changed`.
