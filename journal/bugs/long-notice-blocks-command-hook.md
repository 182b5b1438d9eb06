# A notice of over 128 KiB blocked a command hook for ever

**Found** by a model tester, by reading, and then shown on real processes with a destination of 140,000 characters. The hook failed with "Argument list too long", and all later notices waited behind that one.

**Cause.** The whole text went into `CAROUSEL_NOTICE_TEXT`, and Linux runs no program with a variable of that size.

**Fix.** The variable has the first 30,000 characters. The standard input has the whole notice.

**Test.** `test_a_command_takes_a_notice_that_is_too_long_for_an_environment` failed before the fix. It has since moved to `tests/coordinator/test_notifier.py`, as no URL may be so long any more. The script holds, with its trigger and without.

**Cost.** A text of 30,000 to 131,000 characters, which fitted, is cut in the variable too. A webhook still gets the whole, and may refuse it.
