# A mapped task ignores what the notebook has set in a module

Found by a model tester, in a Jupyter kernel on a real cluster. 0.5.0 has it too, by reasoning: it also sends a module by its name. **Ended for a sent module's literals and registries, and open for the rest.**

**How it showed.** After `mylib.THRESHOLD = 3`, `mylib.count` gave 30 by hand and 21 in a task, with no error. So did a setter, a settings dict, a registry, a patched function and a subclass of the module's class.
The manual warned of it, but these are the plainest ways to tune an analysis.

**Cause.** A task imports each module anew.

**The rule.** `client/own_modules.py` reads the source of each imported module that is in `send`, and runs nothing. It refuses a value that an import cannot have given, unless `ignore_changes` lists it:

- a name that the file sets once, to a literal, and that now has another value, although no sent module can change it by itself;
- a global that is or holds a function or class of the notebook.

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
As a check of the new rule, 24 libraries with about 2,000 modules were imported and treated as sent, among them ROOT, pandas and SciPy. None was refused. Reading took 30 ms a module on average.

| other way | why not; all by reasoning |
| --- | --- |
| Send own modules by value, as the notebook is | A module's locks and secrets go too, and an `import` inside the function gets a second copy |
| Send the values that differ | A cache that a trial by hand has filled may be huge or secret. A default argument or a closure keeps the old object, in silence |
| Compare in the task | `Path(__file__).parent` and all that depends on the host would differ, and so would caches |
| Excuse a value that differs between two new imports | It hides `mylib.rng = default_rng(42)`, and runs the side effects twice |
| Import only the sent modules again | It spares libraries, but not the caller's files, caches or timestamps |
| Compare installed libraries too | Nothing tells their settings from their caches, and `np.seterr` and `decimal` keep theirs outside any module |

## What is left

Without running a module, nothing tells what a computed value was at its import, or who has changed a value that the module itself can change.
So these still differ in silence: an attribute of a module's object, a computed or nested value, a new global, a subclass that only `__subclasses__()` finds, and a function's edit that was not reloaded. The first and fourth are the two notebooks that the new rule misses.
So does any change to a module that is not sent, such as an editable install, `np.seterr`, Astropy's default cosmology or a registration with `collections.abc`.
`tests/client/test_own_modules.py` has tests that are expected to fail.
