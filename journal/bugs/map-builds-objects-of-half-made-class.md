# A task built a notebook's objects before their class had its methods

Found by a model tester, on real processes. In 0.4.0 some tasks were wrong, and since each task makes its classes anew, all were. **Open** for a few kinds, which fail with a message.

**How it showed.** A frozen dataclass had `return self in DEAD`. By hand 491 hits were live, and mapped all 1,000. An object's `__setstate__` was skipped, so a ratio was ten times too large.

**Cause.** A method's globals are part of its class's state. Objects among them are built, and hashed by address, while the class is an empty shell.

**Fix.** `mapped_task.Reader` notices an object that is older than its class's `__hash__` or `__setstate__`. It calls the one late, and at the end hashes again each set and dict that cannot find its own keys.

**Not chosen.** To put such globals off until their class is whole would break a singleton, whose `__new__` reads the very object that is being built.

**Tried, and undone.** Loading everything a second time, with the classes whole, passed the first tester's scripts. A second model tester broke sound maps with it in minutes:
enumerations kept the first load's values, in silence, and a `__new__` with arguments, a delegating `__getattr__` and cells with sets of neighbours failed every task.

**Cost.** A `frozenset` cannot be mended, so its task fails with advice, even if it would only have gone through the members.

**Left.** A `NamedTuple`, or a class whose state is no dict, as a frozen dataclass with slots, fails if its methods read a global object of it.
Giving the shell its `__new__` was tried: `NamedTuple` refuses that, and two older tests failed. Python 3.14 keeps a tuple's hash, so a key that is a tuple of such objects may still be missed there. That was not run.

**Test.** `test_what_refers_to_each_other_is_put_together_as_it_was`, with expected failures for what is left.
