# A pilot that outlives its token fails every task

Found by a model tester on real processes, once: 72 failures in 35 s after the overlap of `renew worker` had ended. No task was held.

**Cause.** Its link to the leader stays, and only the storage nodes refuse it. A refusal starts no probe, so the leader hears no complaint.

**Cure.** On `Forbidden` the client closes its channel, which was opened while the token was good and would pass every probe, and has the node probed.
`test_a_pilot_that_outlives_its_token_complains` shows it against real nodes.

The same tester found five more, each seen once and now fixed with a test:

- A leader that a renewal had missed called every renewed node refused, and did not name itself.
- Neither an intermediate's nor a root's expiry raised an alarm.
- A `--fetch` kept its old token past the overlap's end.
- A pilot's expired secrets showed as storage nodes that were "too slow".
- A client that stayed with one leader never learned the others' new addresses, and was stranded when that one moved too.
