# A task built a notebook's objects before their class had its methods

Found by a model tester, on real processes. In 0.4.0 some tasks were wrong, and since each task makes its classes anew, all were. **Fixed** for plain sets and dicts, and **open** for the rest.

**How it showed.** A frozen dataclass had `return self in DEAD`. By hand 491 hits were live, and mapped all 1,000. An object's `__setstate__` was skipped, so a ratio was ten times too large.

**Cause.** A method's globals are part of its class's state. Objects among them are built, and hashed by address, while the class is an empty shell.

**Fix.** `mapped_task.Reader` notices an object that is older than its class's `__hash__`. At the end it hashes again each plain set and dict.

**Wrong guess.** That a dict which finds all its own keys is sound. It compares identity before the hash, so it can find one by chance, and a test failed now and then.

**Not chosen.** To put such globals off until their class is whole would break a singleton, whose `__new__` reads the very object that is being built.

**Tried, and undone.** Loading everything a second time, with the classes whole, passed the first tester's scripts. A second model tester broke sound maps with it in minutes:
enumerations kept the first load's values, in silence, and a `__new__` with arguments, a delegating `__getattr__` and cells with sets of neighbours failed every task.

A third model tester broke two further parts, which were undone too. Calling the skipped `__setstate__` late failed every task if that used a base class or a helper which was still a shell.
Refusing a `frozenset` that cannot find its members stopped maps that only go through it, or never use it.

**Left.** With no error, such an object's `__setstate__` is skipped, and a `frozenset` or a dict of the notebook's own class misses it. A `NamedTuple`, or a class whose state is no dict, as a frozen dataclass with slots, fails if its methods read a global object of it.
Giving the shell its `__new__` was tried: `NamedTuple` refuses that, and two older tests failed. Python 3.14 keeps a tuple's hash, so a key that is a tuple of such objects may still be missed there. That was not run.

**Test.** `test_what_refers_to_each_other_is_put_together_as_it_was`, with expected failures for what is left.
