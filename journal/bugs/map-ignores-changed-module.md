# A mapped task ignores what the notebook has set in a module

Found by a model tester, in a Jupyter kernel on a real cluster. 0.5.0 has it too, by reasoning: it also sends a module by its name. **Ended for the caller's own modules, and open for installed libraries.**

**How it showed.** After `mylib.THRESHOLD = 3`, `mylib.count` gave 30 by hand and 21 in a task, with no error. So did a setter, a settings dict, a registry, a patched function and a subclass of the module's class.
The manual warned of it, but these are the plainest ways to tune an analysis.

**Cause.** A task imports each module anew.

**The rule.** `client/own_modules.py` loads the function in a new process on the caller's machine. It compares the globals and class attributes of the own modules that this reaches. Any difference is refused by its name, unless `ignore_changes` lists it.
Subclasses are compared only if some code that is reached names `__subclasses__`, since most notebooks subclass a module's class harmlessly.

| way | why not; all by reasoning |
| --- | --- |
| Send own modules by value, as the notebook is | A module's locks and secrets go too, and an `import` inside the function gets a second copy |
| Send the values that differ | A cache that a trial by hand has filled may be huge or secret. A default argument or a closure keeps the old object, in silence |
| Compare in the task | `Path(__file__).parent` and all that depends on the host would differ |
| Excuse a value that differs between two new imports | It hides `mylib.rng = default_rng(42)` |
| Compare pickles | They depend on the order of sets, and on which equal objects are shared |
| Compare installed libraries too | Nothing tells their settings from their caches, and `np.seterr` and `decimal` keep theirs outside any module |

**Cost.** One more process for each `map`, if the caller has imported an own module: 0.4 s on a busy machine, plus the function's imports.
A module's hand-made cache is refused once it has been filled, and so is a global such as `time.time()`. Each needs its name in `ignore_changes`.
`functools.cache`, `singledispatch`, Numba, pydantic, attrs, pandas, SciPy and Astropy objects in one module passed after use, and so did `%autoreload`.

**What is left.** Settings of installed libraries, such as `np.seterr`, Astropy's default cosmology or a registration with `collections.abc`, still differ in silence. So does an assignment to a global of a package in `site-packages`.
