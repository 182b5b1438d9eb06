# Most ways to hold a query's text still failed in a task

Found by a model tester, on real processes, as a gap in [another fix](map-omits-global-of-query.md). **Open** for a name with no `@`.

**How it showed.** `for cut in ["a > @LO", "a < @HI"]` failed with a message. So did a default argument, a table that a comprehension reads, and a class's body that reads a global.

**Cause.** Only the texts of the very code that calls `query` were searched, and none in a tuple. cloudpickle skips a class's body.

**Fix.** All texts of the function, of the code within it and of its defaults are searched, and so are the bodies of its classes.

**Left.** `pd.eval("d.a > HI")`, numexpr and `eval("a * GAIN")` fail with a message. To take any word for a global was not built: each docstring beside a `model.eval()` would send the notebook's `data` and `plt`.

**Test.** `test_a_function_finds_what_its_byte_code_does_not_name`, with an expected failure for what is left.
