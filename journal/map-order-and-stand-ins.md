# `map` loads code before objects, and has a stand-in for all that it does not send

## The problem

In 0.5.0 a mapped function could give another result than by hand, with exit 0. A model generated 500 notebooks whose classes read each other's objects. Of those, 69 were wrong in silence and 156 failed.
There were two causes, both cloudpickle's:

- A method's globals are part of its class's state. Objects among them were [built while the class was empty](bugs/map-builds-objects-of-half-made-class.md), so they were hashed by address and skipped `__setstate__`.
- Only what the byte code names is sent. `globals().get("CUT", 0)` and `__subclasses__()` [found nothing](bugs/map-drops-subclasses.md), and said nothing.

Many patches had been tried and undone. [Each guessed](bugs/map-fixes-send-bystanders.md) at what a function needs, and each guess broke a sound map.

## The contract

1. A class has its methods, and what those read, before any object of it is built.
2. Every global that is a number is sent. Any other global or subclass that is not sent is a stand-in, and its use fails the task with its name.
3. A module's object with no state goes by its name.

A guess may still be wrong, but it can no longer be silent.

## Options

Each cell is right / loud failure / **silently wrong**, of 500 notebooks. The first generator found the problem.
The second, `tests/support/notebooks.py`, adds objects inside objects, closures, enumerations, metaclasses, list subclasses and results. Its seeds 70000 to 70499 were first run after the code was finished.

| way | first generator | second generator |
| --- | --- | --- |
| 0.5.0 | 275 / 156 / **69** | 114 / 346 / **40** |
| plain cloudpickle, and a fork for each task | 242 / 157 / **101** | not run |
| one pass, which writes a class's postponed globals just before the first object that it meets | 500 / 0 / **0** | not run |
| **two passes** | 500 / 0 / **0** | 500 / 0 / **0** |

The two middle rows were prototypes of another model, and are its figures. To send everything was rejected: it hands a notebook's secrets to every pilot, and one lock stops the map.

**Why not the one pass.** It was shorter, and was rejected by reasoning. It writes the postponed globals in the middle of whatever object it is in. Take `DEAD = {ONE}`, where an attribute of `ONE` is of a class whose method reads `DEAD`.
`ONE` is then hashed with no attributes, and a dataclass's defaults hide that. It also held a class's postponed attributes with `None`, and set them with `setattr`, which in a result would change the caller's own class.

**The two passes.** The first finds every function and class that goes by value. The second writes them all empty, and then each global, cell and class attribute as a pickle of plain data.
No value is begun inside another by way of code, so a name has either a stand-in or a whole value.

## What each part gains by itself

| part | without it |
| --- | --- |
| Values that hold no notebook object come first | the first cause |
| The others follow what their classes' `__hash__`, `__setstate__` and the like seem to read | a loud failure. The first try sorted them by name and by the order of finding, and broke nested frozen dataclasses with slots and defaults, which 0.5.0 ran |
| Each hash that is taken during the load is taken again at its end | an object whose attributes lead back to a set that holds it is lost in that set, as with plain `pickle` |
| A stand-in's use is written to a file, which the task's end looks for | `except Exception: return 0`, in the function or in a pool's child, makes the wrong answer silent again |
| The sent globals are the task's `__main__` | `inspect.getmembers(sys.modules[__name__])` is silently empty, and a task's own `pickle` fails |
| A plain object is copied without its `__new__` | an interning `__new__` reads the table that is being loaded. In the caller, all tasks' copies of a singleton became one object |
| Small reducers for a `WeakKeyDictionary` and an inherited `TypedDict`; an import that may fail | `singledispatch`, that `TypedDict` and an inner function's submodule fail |

A stand-in's error is an ordinary exception. A `BaseException` would pass `except Exception`, but it ends a pool's child, and the pool then waits for ever.

Real subclasses as stand-ins would need no replaced `__subclasses__`. But `issubclass(stand_in, Mixin)` would then be false, in silence.
Replacing `__subclasses__` on imported bases was rejected, since libraries walk their own subclasses, and the host process outlives the task.

A result gets the order but no stand-ins, so that plain `pickle.load` with cloudpickle still reads it.

## Cost

CPU time, best of five loads, in one run on a shared machine:

| notebook | a task in 0.5.0 | a task now | packing, then and now |
| --- | --- | --- | --- |
| a lambda | 0.5 ms | 0.7 ms | 1 ms, 2 ms |
| 1,000 unsent globals | 0.6 ms | 2.7 ms | 1 ms, 4 ms |
| returns one dataclass | 1.4 ms | 2.6 ms | 3 ms, 7 ms |
| returns a million floats | 147 ms | 137 ms | |
| returns 100,000 notebook objects | 0.6 s | 1.6 s | |
| is sent a set of 100,000 notebook objects | 0.3 s | 0.6 s | 0.6 s, 1.7 s |

Two things that worked now differ. Code that reaches a global only through `globals()`, and would make it if it were absent, fails with its name.
A notebook's `__init_subclass__` or metaclass no longer runs again in a task, so it no longer registers a class with an imported library there. It also no longer doubles a notebook's own list.

## What is left

Which names a program looks up cannot be decided without running it. The manual lists [what no copy can do](../docs/guides/python.md#what-a-mapped-task-gets-of-a-notebook).
Of 29 further notebooks that use pandas, polars, joblib, attrs, NumPy and odd classes, none was wrong. Three fail loudly, as in 0.5.0: a `ctypes.Structure`, a `msgspec.Struct`, and a metaclass that forbids `setattr` on a class with an object as its attribute.
Python 3.13 got 200 of 200 random notebooks right.

## What a model tester found

It ran 53 notebooks in a Jupyter kernel against a real cluster, and compared each with the result by hand. About 20 of them aimed at the limits that the manual admitted, so these are no rates of ordinary use.

| | right | loud failure | **silently different** |
| --- | --- | --- | --- |
| before its fixes | 23 | 8 | **22** |
| after | 25 | 19 | **9** |

Notebooks with pandas, polars, SciPy, Numba, pydantic, attrs, hist, joblib and process pools were right. A map of 60 tasks that 0.5.0 had begun, with 16 done, ended after an upgrade, and all results were right.

| find | fix |
| --- | --- |
| Eleven notebooks had [changed a module of their own](bugs/map-ignores-changed-module.md) | `map` refuses, and names the change. That rule harmed sound programs, and the narrower one that replaced it misses two of these |
| With a global `pt` in the notebook, `frame.query("pt > 20")` failed. pandas asks `isinstance` of any global with a column's name | A stand-in answers `isinstance` with the absent object's class, if that can be imported |
| With annotations as texts, a dataclass that the function defines took a `ClassVar` for a field, in silence | What `dataclasses` compares by `is` is always sent |
| Tasks went through one set of texts in different orders, so their lists did not line up | Tasks have `PYTHONHASHSEED=0`. They agree with each other, but not with the notebook |

The nine that remain are six settings of installed libraries, `%env`, a file in the notebook's folder, and that order of a set. The manual lists each.
