# A mistyped Azure URL ended every storage node, at every start

A model tester found it on real processes. Any owner could give `az://myaccount:results/reco`.

**Cause.** obstore's `ValueError` was not among the listed errors. **Fix.** [Any error is an outage](expired-credentials-kill-nodes.md), which had landed before this was found, and covers stored campaigns. A new one is refused. It cost nothing.

**Test.** `tests/storage/export/test_export_races.py`, `test_a_stored_url_that_the_library_rejects_is_an_outage`, which fails on e457525. The tester's script now holds, with its trigger and without.
