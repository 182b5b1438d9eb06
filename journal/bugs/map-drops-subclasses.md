# Cuts that a mapped function looked for were missing in its task

Found by a model tester, on real processes. 0.4.0 has it too. **Open** for a function that goes through all globals, or makes up their names.

**How it showed.** `Cut.__subclasses__()` was empty, so all 1,000 events passed, and not 290. `globals().get("CUT", 0)` gave 0.

**Cause.** cloudpickle sends only the globals that the byte code names.

**Fix.** If any sent code names `__subclasses__`, each notebook class that is sent brings its subclasses, in their order. A text that is looked up in `globals()` brings that global.

**Wrong guess.** That all of the notebook's subclasses could go, and all globals that a text names. That [stopped sound maps](map-fixes-send-bystanders.md).

**Cost.** Such a map is refused if one of those subclasses cannot be pickled, and its workers need their libraries.

**Left.** `globals().items()`, `getattr(sys.modules[__name__], "CUT", 0)` and the `__subclasses__()` of a library's class still see too little, with no error. Two cures were considered, and not built.
A refusal would stop the sound `if "model" not in globals()` and `eval(text, globals())`, which 0.4.0 runs. To send every global would bring a notebook's history, and modules that the workers lack.

**Test.** `test_a_function_finds_what_its_byte_code_does_not_name`, with an expected failure for what is left.
