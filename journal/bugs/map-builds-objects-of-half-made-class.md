# A task built a notebook's objects before their class had its methods

Found by a model tester, on real processes. In 0.4.0 some tasks were wrong, and since each task makes its classes anew, all were. **Open** for two kinds of class, which fail with a message.

**How it showed.** A frozen dataclass had `return self in DEAD`. By hand 491 hits were live, and mapped all 1,000. An object's `__setstate__` was skipped, so a ratio was ten times too large.

**Cause.** A method's globals are part of its class's state. Objects among them are built, and hashed by address, while the class is an empty shell.

**Fix.** `mapped_task.Reader` notices an object that is older than its class's `__hash__` or `__setstate__`. It then loads everything again, with the classes that it has made.

**Not chosen.** To put such globals off until their class is whole would break a singleton, whose `__new__` reads the very object that is being built.

**Cost.** Such a function is loaded twice for each task.

**Left.** A `NamedTuple`, or a class whose state is no dict, as a frozen dataclass with slots, fails in the first load if its methods read a global object of it.
Giving the shell its `__new__` was tried: `NamedTuple` refuses that, and two older tests failed.

**Test.** `test_what_refers_to_each_other_is_put_together_as_it_was`, with expected failures for what is left.
