# A map was refused for a global that its function did not use

A model found it by reading [the fix for queries](map-omits-global-of-query.md), which had caused it.

**How it showed.** A function that calls `eval`, as PyTorch's models do, had `@param @lock` in a text. The notebook's `lock` was sent too, and could not be pickled. A table of 30 MB passed the limit on sent files.

**Cause.** Any `@word` in such a function's texts was taken for a global that it needs.

**Fix.** Such a global is first pickled on trial, and is left out if that fails or passes the 20 MB that can be sent. Telling a query from other text would be a guess, since an f-string has it in pieces.

**Cost.** It is pickled twice. A query that does need one that is left out fails in its task, as in 0.4.0. One that is sent needlessly still takes room, and must load on the worker.

**Test.** `test_a_global_that_a_text_only_seems_to_query_does_not_stop_the_map`.
