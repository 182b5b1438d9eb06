# A file with `=`, `+` or a space was registered at a path that does not exist

A model tester found it at 81d249f5, with a script of this name. `rucio-replica-names-no-file` shows the same.

**Cause.** Rucio takes a folder's path as it is, and got a percent-encoded URL. The tests' own helper decoded it again.

**Fix.** A `file:` URL is decoded. A path that Rucio would cut at `?` or `#` is refused.

**Test.** `tests/client/test_registration.py`, whose helper `contents` now opens the path as Rucio gives it.
