# `java Tool | head` ran into its time limit

Found by a model tester, on real processes.

**How it showed.** It takes seconds by hand.

**Cause.** Java ignores a broken pipe. At each write the tracer searched all the threads and descriptors of its family again.

**Fix.** That is done once for a program. Files that it names later are still seen.

**Test.** `test_a_program_that_prints_on_with_no_reader_is_searched_for_files_once`.

**Cost, and what else was considered.** Each such write is still a stop, as in 0.4.0: 20,000 took 2.6 s of CPU, and 2.3 s there. So at a load of 110 the tester's 400,000 still passed their limit of a minute.
