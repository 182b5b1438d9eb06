# Under a Latin-1 locale, an input with a Greek letter in its name ended each worker

**Found.** By a model tester. With `LANG=en_US`, `Hα.fits` raised `UnicodeEncodeError` in one worker
after another.

**Cause.** Names went to the file system in the locale's encoding.

**Fix.** A worker whose encoding is not UTF-8 starts itself again in Python's UTF-8 mode, and starts
its helpers in the same mode. The command's environment is unchanged.

**Test.** `tests/worker/test_pilot.py`, `test_names_are_utf_8_in_any_locale`. It failed before the
fix.

**Rerun.** The script holds, and so does its control.

**Cost.** A second start of the interpreter, on such machines.

**On the way.** The first try only failed the attempt as the worker's trouble. With all pilots in
one locale, that task would never have run.
