# Cuts that a mapped function looked for were missing in its task

Found by a model tester, on real processes. 0.4.0 has it too. **Open** for a function that goes through all globals, or makes up their names.

**How it showed.** `Cut.__subclasses__()` was empty, so all 1,000 events passed, and not 290. `globals().get("CUT", 0)` gave 0.

**Cause.** cloudpickle sends only the globals that the byte code names.

**Fix.** `mapped_task._unnamed_globals` gives code that names `__subclasses__` its notebook's subclasses, oldest first. Code that names `globals` gets those whose names are among its texts.

**Wrong guess.** That every subclass could be required. An unrelated `ctypes.Structure` then got a sound map refused. Now a subclass of a library's class goes only if it can.

**Cost.** Such a map is refused if any subclass of a notebook's own class cannot be pickled, and its workers need the libraries of all that are sent.

**Left.** `globals().items()`, `getattr(sys.modules[__name__], "CUT", 0)` and a subclass with no global name still see too little, with no error. Two cures were considered, and not built.
A refusal would stop the sound `if "model" not in globals()` and `eval(text, globals())`, which 0.4.0 runs. To send every global would bring a notebook's history, and modules that the workers lack.

**Test.** `test_a_function_finds_what_its_byte_code_does_not_name`, with an expected failure for what is left.
