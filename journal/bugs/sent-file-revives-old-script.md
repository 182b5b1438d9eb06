# After `amend --send`, a step's redo remade inputs with a script that had been replaced

Found by a model tester, on real processes.

**How it showed.** A parent that once had a redo got a new script, and later a new sent file. A redo of its step remade all four inputs with the old script.

**Cause.** The sent file gave the finished redo a revision after its root's, and `recency` counted a sent file like a command.

**Fix.** `recency` goes by the command alone, as the manual says. That also mends catalogs that have such revisions.
A redo that shared the root's command [takes the new one](amend-with-env-keeps-withdrawn-script.md).

**A wrong guess** was to leave ended redos alone. Their settings serve later redos and retries, which would then have missed the new file.

**Test.** `test_a_sent_file_does_not_make_a_redo_s_old_command_the_newer`, in `tests/core/campaigns/test_settings_revisions.py`.

**Cost.** None.
