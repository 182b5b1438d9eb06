# On a long scratch, a function committed without what its sent module's `atexit` writes

Found by a model tester, on real processes.

**How it showed.** None of 4 outputs had that file.

**Cause.** The process knew its home by the link in /tmp, and the module by its real path. The fix for sockets' paths had brought that link.

**Fix.** The module's path is compared with `CAROUSEL_SENT`, from which it was imported.

**Test.** `test_a_sent_modules_exit_work_is_seen_though_its_home_has_another_path`.
