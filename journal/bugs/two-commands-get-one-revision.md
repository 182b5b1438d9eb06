# One `amend` could give two commands the same revision

Found by a model tester, on real processes.

**How it showed.** An `amend` gave a command and a setting that changed only a redo's environment.

**Cause.** The redo's new revision and the campaign's were numbered apart, each as the next.

**Fix.** [One function](amend-with-env-keeps-withdrawn-script.md) numbers both.

**Test.** `test_two_commands_never_get_one_number`, in `tests/core/campaigns/test_settings_revisions.py`.

**Cost.** None.
