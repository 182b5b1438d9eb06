# A task builds a notebook's objects before their class has its methods

**Ended** by [a new order of loading, and stand-ins](../map-order-and-stand-ins.md). The rest of this entry tells of the time before.

Found by a model tester, on real processes. In 0.4.0 some tasks were wrong, and since each task makes its classes anew, all are.

**How it showed.** A frozen dataclass had `return self in DEAD`. By hand 491 hits were live, and mapped all 1,000. An object's `__setstate__` was skipped, so a ratio was ten times too large.
A `NamedTuple`, or a frozen dataclass with slots, fails with a message. It helps to read such globals in a plain function, and not in a method.

**Cause.** A method's globals are part of its class's state. Objects among them are built, and hashed by address, while the class is an empty shell.

**Tried, and undone.** Each but the last mended the first tester's case. Two other model testers then broke sound maps with each.

| attempt | what broke |
| --- | --- |
| Load everything again, with the classes whole | Enumerations kept the first load's values, in silence. A `__new__` with arguments, a delegating `__getattr__` and cells with sets of neighbours failed every task |
| Call the skipped `__setstate__` once the class is filled | It met base classes, helpers and lists that were still empty: 9 for 5, in silence |
| Hash sets and dicts again, and refuse a `frozenset` that misses its members | Maps that only go through it, or never use it, failed |
| Hash only plain sets and dicts again | They no longer agreed with a `frozenset` of the same objects: `ALL - DEAD` had 100 for 50. A `__hash__` that needs `__setstate__` failed |
| Give a `NamedTuple`'s shell its `__new__` | `NamedTuple` refuses that |

Looking for early objects as each class is filled also took 4 to 7 s a task, not 1, with 15 classes beside 500,000 entries. And a dict that finds all its own keys may still be broken: it compares identity before the hash.

**Not built.** To put such globals off until their class is whole would break a singleton, whose `__new__` reads the very object that is being built.

**Test.** `test_what_refers_to_each_other_is_put_together_as_it_was` has expected failures, and sound cases that a fix must spare.
