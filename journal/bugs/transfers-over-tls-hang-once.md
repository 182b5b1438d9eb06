# A test of transfers over TLS hung once

**Open.** In one full run at fe21a8c4, `test_transfers_work_over_tls` met the limit of 300 s. It usually takes 2 s. The cause is not known, and may be in the product.

The loop was idle. Both nodes still had all their threads, so it probably hung in a transfer or in closing a client, and not in stopping a node.

**Tried.** 2,639 reruns, in up to 64 processes at once, were set to print every task's stack after 15 s. None hung. They lacked what earlier tests leave in a process.
