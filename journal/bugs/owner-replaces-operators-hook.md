# An owner could replace, remove or run an operator's hook

A model tester found it on real processes. The hook was about his campaign, and he chose the same name. Its queue went
too.

**Cause.** The check went by the old hook's campaign alone.

**Fix.** `HookSet` records whether an operator or an owner made the hook. An owner may not touch an operator's, nor any
command.

**Test.** `tests/cli/test_people_secrets.py`, `test_an_owner_leaves_an_operators_hook_alone`. It fails on e457525. The tester's
script now holds, with its trigger and without.

**Cost.** A stored field. The maker of a webhook from an earlier release is unknown, so the campaign's owner may still
change it.
