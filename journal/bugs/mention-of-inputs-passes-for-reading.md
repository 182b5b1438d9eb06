# A mention of the other inputs passed for reading them

**Found** by a model tester. With two files a task, these committed after reading one:

- `cat {input}`, with `{inputs}` in a comment or an `echo`;
- a mapped `def size(path, verbose=False)`, where `verbose` got the second path.

**Cause.** The check took `{inputs}` anywhere in the text as proof that all were read. `map` gave paths to any parameter.

**Fix.** `{input}` in a task of several inputs is refused whatever else the command has, unless it numbers the others. So the rule need not know what `echo` does.
What may be a comment excuses nothing. A mapped task fails if a further path would go to a parameter with a default.

**Cost.** The sound `cat {inputs} > $(basename {input})` must say `{input0}`, and `def pair(a, b=None)` must take `*paths`. Both errors say so.

**Limit.** Naming is not reading: `echo {input1}; cat {input}` passes, as does a function that ignores a required parameter.
To watch which files are opened would cost a stop at each call, and would fail a program that rightly stops early.

**Tests.** `tests/protocol/test_arity.py`, and `test_no_input_goes_to_an_optional_parameter`.
