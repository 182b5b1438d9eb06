# `java Tool | head` ran into its time limit

The search is [gone](../cut-outputs.md). The stop at each signal is a cost of `ptrace`, which the manual states.

Found by a model tester, on real processes.

**How it showed.** It takes seconds by hand.

**Cause.** Java ignores a broken pipe. At each write the tracer searched all the threads and descriptors of its family again.

**Fix.** That is done once for a program. Files that it names later are still seen.

**Test.** `test_a_program_that_prints_on_with_no_reader_is_searched_for_files_once`.

**Cost, and what else was considered.** Each such write is still a stop, as in 0.4.0: 40,000 lines took 56 s of CPU before the fix, 11 and 12 s after it, 13 and 20 s under 0.4.0, and 2 s untraced. So the tester's 400,000 still run out of their minute, and a test is expected to fail. Blocking the signal in that thread would end the stops, but its children would inherit that.
