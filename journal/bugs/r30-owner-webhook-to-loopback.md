# An owner's webhook could reach services on the leader's own machine

A model tester found it on real processes. It was a known issue.

**Cause.** Nothing looked at the address.

**Fix.** An owner's webhook may not have a loopback, link-local or unspecified address. That is judged at each
connection, after the name is resolved, and redirects were never followed (`coordinator/webhooks.py`). An operator may
still add such a hook.

**Test.** `tests/cli/test_people_secrets.py`, `test_an_owners_webhook_does_not_reach_the_leaders_own_machine`. It fails on
e457525. The tester's script now holds, with its trigger and without.

**Cost.** A connection for each notice. Private networks stay allowed, since a site's chat server is on one. Webhooks
from an earlier release are not restricted, since their maker is unknown.
