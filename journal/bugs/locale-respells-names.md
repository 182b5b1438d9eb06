# Under a Latin-1 locale, delivered and fetched files got other names

A model tester found it on real processes. A command wrote `größe` in UTF-8, and both copies had it in Latin-1.

**Cause.** Names travel as text, and only the worker ran in UTF-8 mode. **Fix.** So does a storage node. The client cannot, since it may be a library in someone's program, and its arguments are in the user's locale. So it turns each name into UTF-8 bytes itself.

**Test.** `tests/cli/test_locale.py`, which failed before. The tester's script holds, with its trigger and without.
