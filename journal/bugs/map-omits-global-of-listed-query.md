# Most ways to hold a query's text fail in a task

**Ended** by [a new order of loading, and stand-ins](../map-order-and-stand-ins.md). The rest of this entry tells of the time before.

Found by a model tester, on real processes, as a gap in [another fix](map-omits-global-of-query.md).

**How it showed.** `for cut in ["a > @LO", "a < @HI"]` fails with a message. So do a default argument, a table that a comprehension reads, a name with no `@`, and a class's body that reads a global.

**Cause.** Only the texts of the very code that calls `query` are searched, and none in a tuple. cloudpickle skips a class's body.

**Tried, and undone.** To search all of a function's texts, its defaults and its classes' bodies mended four of the tester's five cases.
But `"@plots"` in a tuple beside a model's `eval()`, or a class's own `@energy.setter`, then sent a global that [stopped a sound map](map-fixes-send-bystanders.md).

**Test.** `test_a_function_finds_what_its_byte_code_does_not_name`, which is expected to fail.
