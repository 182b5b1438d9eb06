# A loop of redirections took over ten times the CPU of 0.4.0

**Ended.** A stage's files are no longer watched: [only a plain filter may lose its reader](../cut-outputs.md).

Found by the model that wrote the fix, with `bench/alternatives/tracing.py`.

**How it showed.** 2,000 times `echo >> f` took 430 ms, not 30.

**Cause.** To know a stage's files, every process stopped three times for each redirection.

**Fix.** Only processes that can lose a reader stop. [The entry on lost readers](../lost-readers.md) has the options and numbers.

**Test.** `test_redirections_stop_no_process_that_cannot_lose_a_reader`.

**Cost, and what else was considered.** About 0.7 ms for each stage and `$(...)`. A loop before a bar is as slow as it was.
