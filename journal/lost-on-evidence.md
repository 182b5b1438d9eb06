# An output is lost only on evidence

**Problem.** "Lost" meant "no holder in good standing", and six places each worked that out. It was said of outputs on two paused
nodes (`wait` exited with 7, and `--remainder` listed 11 of 120 tasks), of outputs with an unread spare, and of delivered ones. The search for spares
had [three patches](bugs/spares-called-lost.md), each a time-out or a race.

**Contract.** An output is *gone* once every storage node has been searched for it, or has been declared destroyed. It is *lost* if it is
gone and was not delivered. Otherwise an unreadable output is *out of reach*, for as long as it takes, and `wait` waits.

The verdict is a record, `OutputsGone`, made in `core/outputs/losses.py` alone. Status, manifests, remainders, coverage, steps, redos,
hooks and metrics all read it. That answers the earlier entry's objection, that a true loss would turn back into "not lost" at each
failover. A copy that turns up takes the verdict back.

| option | why not |
| --- | --- |
| only stop counting written-off holders | leaves spares, steps and manifests wrong |
| wait only for the named holders | a drained or written-off node is just where spares are |
| give a silent node some time | that was the old search: any limit is a guess |
| a bit in each task's flags | all eight were taken. The sorted ids cost 4 bytes for each loss, and count it with no pass over the campaign |
| mark a delivered output as dropped when it is gone | a dropped output's copies are collected, also one that was only unreadable for a while |

**Cost.** One dead node that nobody declares destroyed keeps every loss from being pronounced. The alarm and `why` name it and the command.

**Tests that went.** `the_search_does_not_wait_for_a_node_that_stays_away` and `nor_for_one_that_is_up_and_never_lists_its_outputs`
asked for the time-outs. They guarded against a `wait` that hangs with no way out, so their successors in
`tests/core/outputs/test_keeper.py` check that the alarm names the node, and that `node destroyed` ends the wait. Three others counted
unreachable outputs under `lost`, and now count them under `out_of_reach`. The trials check at every audit that no disk has an output
that is called lost, and in the end that the count is exact. That catches a planted bug which takes a write-off for evidence. It did not catch, in 150 seeds,
one that only skips the search of absent nodes, since that needs both holders lost while a spare is away. The keeper's tests have that case.
