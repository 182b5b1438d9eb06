# After `amend --script --env`, a running redo kept the bad script under a new number

Found by a model tester, on real processes.

**How it showed.** A redo ran revision 2. `amend` gave a good script and a variable, and `redo --revision 2` followed. All 12 outputs came from the bad script, as revision 4.

**Cause.** A new environment gives each redo a new revision, and that had the redo's old command.

**Fix.** A redo whose command is that of one of the campaign's revisions takes the campaign's present command with its new revision.
One with a command of its own keeps it, and the answer names its new number. One function numbers all of these, which also ends a case where two commands got one number.

**Not built.** Passing on only a command given in the same `amend` would have left the bug for `amend --script`, followed by `amend --env`.

**Tests.** `tests/core/campaigns/test_settings_revisions.py`.

**Cost.** None. Outputs that the bug has made record their own revision, which can be redone.
