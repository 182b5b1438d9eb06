# `Client.wait` with a generator of names returned at once

A model tester found it on real processes. `client.wait(c.name for c in ...)` gave `[]` after 0.1 s, and the `fetch` after it got no file and reported no failure.

**Cause.** The names are gone through at each look, and a generator is empty at the second.

**Fix.** They are copied to a list. `retire_files`, the only other call that takes several names, did that already.

**Test.** `tests/client/test_blocking.py`, `test_names_from_a_generator_are_waited_for`, fails without it. The script holds, with its trigger and without.

**Cost.** None.
