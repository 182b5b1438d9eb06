# `map` missed changes to a sent module

**Found** by a model tester, before any release had [the comparison](map-ignores-changed-module.md). Nine notebooks got results from the file's values, with no error.

| the change | why it was missed |
| --- | --- |
| through a property, through `__setitem__`, or by `mylib.load()` while the task called `json.load` | A global was left out if the source seemed to show that the task writes it. Functions were matched by bare name |
| to an xarray array, an Arrow table, a mask, a pandas index or a dict's order; `np.mean` to `np.median` | The checksum had a list of types. Any other value counted by its class |

**Cause.** Both rules guessed, and a wrong guess meant "the same".

**Fix.** A doubt now means an error that names the global.

- A checksum is that of the value's pickle, so each library says what its objects hold. A value that cannot be pickled is refused at submission. A function counts by its byte code.
- No source is read. The names to compare come from the byte code of the functions that the checksums meet, so a registry leads to its functions, however they got there.
- No global is excused for being written, or for coming from the clock. If one differs, the task calls the function once, discards the result, and compares again.
  So a process's first result comes from a call that began with the caller's values.

The last point decides a case that the earlier entry called undecidable. After `M = M or load()`, the task has the notebook's `M` if that came from a trial by hand, and not if it was set.

| other way | why not; by reasoning |
| --- | --- |
| `joblib.hash` or `dask.tokenize` | Both are pickles at heart, and sort a dict's keys. A worker need have neither. They take a module's function by its name |
| Keep the first call's result if the values agree after it | A function that reads a setting, changes it and puts the notebook's value back would pass |
| Fail at the first difference | Each model that is loaded on first use would fail after a trial by hand, and so would the manual's advice to set the value inside the function |
| Excuse a global that the task is seen to change | That hides `mylib.MODEL = mine` again |
| Round floats, as before | It hid a millisecond in a time stamp |

**Cost.** These now need `ignore_changes` if the function can reach them: time stamps, temporary folders, unseeded generators, connections, caches by input, and numbers whose last bits differ between processors.
A process whose values differ at first runs its first task twice.

Fourteen installed libraries were treated as sent, each after a trial by hand, and the rule was not tuned on them. Eleven passed, two of them by the second call. attrs, tqdm and fsspec need `ignore_changes`.
Packing took 0.04 to 0.41 s. The old rule passed 16 of 18, on another list.
The random notebooks were right for 500 of 500 new seeds, from 91000. They send no module, so they show only that nothing else broke.

**Limits.** A module that is not sent, state that a library leaves out of its own pickle, and a name that is computed and looked up in a way that the byte code does not show.

**Tests.** `tests/client/test_own_modules.py`. Its two expected failures now pass.
