# `wait` exits with 3 while two tasks of a redo are trading names

**Open.** A model tester found it while attacking the fixes, too late for one to be tried. Seconds later all is delivered unattended. e457525 has it too.

**Cause.** A refused output is not tried again at once when another delivery frees its path, and until then the campaign counts as `held`.
