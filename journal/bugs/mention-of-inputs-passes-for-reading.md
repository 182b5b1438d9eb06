# A mention of the other inputs passed for reading them

**Found** by a model tester. With two files a task, these committed after reading one:

- `cat {input}`, with `{inputs}` in a comment or an `echo`;
- a mapped `def size(path, verbose=False)`, where `verbose` got the second path.

**Cause.** The check took `{inputs}` anywhere in the text as proof that all were read. `map` gave paths to any parameter.

**Fix.** `{input}` in a task of several inputs is refused whatever else the command has, unless it numbers the others. So the rule need not know what `echo` does.
What may be a comment excuses nothing. A mapped task fails if a further path would go to a parameter with a default.

**Cost.** The sound `cat {inputs} > $(basename {input})` must say `{input0}`, and `def pair(a, b=None)` must take `*paths`. Both errors say so.

**Limit.** Naming is not reading: `echo {input1}; cat {input}` passes, as does a function that ignores a required parameter.
To watch which files are opened [would fail a program that rightly stops early](../unopened-inputs.md).

**Tests.** `tests/protocol/test_arity.py`, and `test_no_input_goes_to_an_optional_parameter`.

## A `#` in quotes

The fix refused the sound `sed 's/ #.*//' {input0} {input1}`, since the rest of the line might be a comment. Now such a comment ends with its quotes, so a comment in `python -c '...'` still excuses nothing.
One reading of the quotes was not enough. Read whole, the text is misled by an apostrophe in a here-document. Read by lines, it is misled by a quote of two lines. A name counts only if both readings take it for code.

## Behind a decorator

A decorator with no `functools.wraps` shows only `*args`, so `size` still committed behind one. Now the task finds the functions that the wrapper holds, and watches the first call of each with `sys.settrace`.
It fails if `*` has put a further input into an optional parameter. Tracing ends with the last such call, and never starts for a function that holds none.

- To check the held functions' signatures would refuse the sound `lambda *paths: [read(p) for p in paths]` around a `read(path, sep=",")`. It would also miscount behind a method, or a decorator that adds an argument.
- To trace every call of a `*paths` function would slow down the form that the manual advises.

**Limit.** A wrapper that finds its function through a global is not watched, nor is a call in another process.
