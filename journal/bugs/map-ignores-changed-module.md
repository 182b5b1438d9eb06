# A mapped task ignores what the notebook has set in a module

Found by a model tester, in a Jupyter kernel on a real cluster. 0.5.0 has it too, by reasoning: it also sends a module by its name. **The rule below missed changes, and [has been replaced](map-misses-changes.md).**

**How it showed.** After `mylib.THRESHOLD = 3`, `mylib.count` gave 30 by hand and 21 in a task, with no error. So did a setter, a settings dict, a registry, a patched function and a subclass of the module's class.
The manual warned of it, but these are the plainest ways to tune an analysis.

**Cause.** A task imports each module anew.

## The contract

A task compares each global of a sent module that its code may read with the caller's, by a checksum of 4 bytes, and fails if one differs. Six libraries' settings are carried over.

The task has to import the modules anyway. So the comparison adds no import on the caller's machine, which was what made the first rule harmful. That rule also took every difference for a change. Four things now keep sound differences out:

| left out | what it spares |
| --- | --- |
| Globals that the function cannot reach by name | Whatever the notebook has set or cached for its plots |
| Names that reachable code assigns or fills | Caches, counters, and a function that sets the value itself. A setter that only the notebook calls is not reachable, so its effect is seen |
| Globals from the clock or the host, and the start of a path beside the module | Time stamps, temporary folders and `Path(__file__).parent` |
| The inside of a library's object | Locks, loggers and open files |

A wrong guess in the first row or too wide a guess in the others is silent, so names are followed generously, and writes only where the code plainly has them.

| | reading the source | comparing in the task |
| --- | --- | --- |
| the six changes that the earlier tests had as unseen | 0 | 5 are seen. The sixth is in a module that is not sent |
| 25 kinds of change, in `tests/client/test_own_modules.py` | not run | all fail by name |
| 18 installed libraries, each treated as sent, after a trial by hand | none of 24 was refused | 16 pass. fsspec's cache of instances and xarray's locks need `ignore_changes` |
| the time in `map` for those, on a busy machine | 30 ms a module | under 0.7 s for 11 small libraries, and 13 s for pandas |
| when the error comes | at submission | with the first task |

The 25 changes were written by the rule's author. The libraries were the only code that was not, and the rule was not tuned on them. The tester's 33 sound scripts were not run again.

| other way | why not; all by reasoning |
| --- | --- |
| Send the plain-data globals by value | It would be right more often than loud. But a module's tokens would reach every pilot. A flag that a trial has set, such as `_ready = True`, would skip a set-up that the task needs. Results of 0.5.0's programs would change in silence |
| Put a stand-in in place of each differing global | It needs no guess at what is read. But a default argument or `is None` gets past a stand-in |
| Refuse a library's settings | They are few and small, so carrying them costs no more |

A checksum of a weak password could be matched by guessing. It is sent only if the task's code can reach that global.

## What no rule can decide

- **A cache and a setting can be the same state.** Take `def model(): global M; M = M or load(); return M`. One notebook sets `mylib.M = x`. Another tries the function by hand, and `load()` returns `x`. The two processes are then equal.
  In the first the task must get `x`. In the second it must load for itself, since `x` may be a connection. No rule that looks at the process can serve both.
- **State need not be in Python.** `np.seterr` is kept in C, and ROOT's in its interpreter. Each library has its own way to read it, or none. So only a list of known settings is possible, and any list is incomplete.
- **What a function reads is known only by running it.** A name can be computed.

Dask, Spark and `multiprocessing` with `spawn` import modules anew too. The manual has the limit.

## The second rule, which this replaced

It read the source of each sent module, and ran nothing. It refused a value that an import cannot have given, unless `ignore_changes` lists it:

- a name that the file sets once, to a literal, and that now has another value, although no sent module can change it by itself;
- a global that is or holds a function or class of the notebook.

It missed computed and nested values, objects' attributes and new globals. Its last commit is `03aea364`.

## The first rule, and why it went

The first rule (commit `0d8676e2`, never released) imported the caller's modules again in a new process, and refused any difference. It took every file outside `site-packages` for the caller's own.
A second model tester wrote 33 sound scripts to probe it, and ran them on a real cluster. Each tries its function by hand first. The counts are no rates of real use.

| | 0.5.0 | a second import | reading the source |
| --- | --- | --- | --- |
| sound scripts that are right | 33 | 9 | 32 |
| refused | 0 | 21 | 1 |
| **the caller's files emptied or deleted** | 0 | **2** | 0 |
| hung | 0 | 1 | 0 |
| `map` with Astropy on `PYTHONPATH`, on a busy machine | 1.4 s | 32 s | 1.0 s |
| notebooks with a changed module that are refused, of 12 | not run | 12 | 10 |

- **An import has side effects.** A log that is opened with `"w"` was emptied, and a work folder that the module clears was deleted, with no error. A lock that the module takes hung `map`.
- **A difference is not a change.** Caches, counters, timestamps, random generators, the working folder and `list({...})` all differed. So did pytest's rewritten `assert`, and NumPy, pandas, SciPy, Awkward and Astropy on `PYTHONPATH`. ROOT passed.

The one script that is still refused sets `mylib.CUT` inside the function, which its trial by hand has also done. It needs `ignore_changes`.
As a check of the second rule, 24 libraries with about 2,000 modules were imported and treated as sent, among them ROOT, pandas and SciPy. None was refused. Reading took 30 ms a module on average.

| other way | why not; all by reasoning |
| --- | --- |
| Send own modules by value, as the notebook is | A module's locks and secrets go too, and an `import` inside the function gets a second copy |
| Send the values that differ | A cache that a trial by hand has filled may be huge or secret. A default argument or a closure keeps the old object, in silence |
| Compare in the task | `Path(__file__).parent` and all that depends on the host would differ, and so would caches. This was the wrong guess: both can be left out |
| Excuse a value that differs between two new imports | It hides `mylib.rng = default_rng(42)`, and runs the side effects twice |
| Import only the sent modules again | It spares libraries, but not the caller's files, caches or timestamps |
| Compare installed libraries too | Nothing tells their settings from their caches, and `np.seterr` and `decimal` keep theirs outside any module |
