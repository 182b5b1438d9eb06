# The checker reported second reads that never happened, on a loaded machine

**How it showed.** `python -m checker local` broke `no_rereads`, and no other check, in one run of four. That record was not kept.

**What was tried.** The same run was repeated on a shared machine, at a load of 40 to 80 on 32 cores.

| runs | how | `no_rereads` broken |
| --- | --- | --- |
| 20 | as they are; 8 of them on three crowded cores | 0 |
| 6 | the storage nodes, tape and the worker were each paused for 0.4 s on average, about every 2 s | 0 |
| 4 | the checker's watchers slept for 0.5 s on average, before they stamped three samples in ten | 2 |

The two broken runs had different causes. In both, the checker was wrong. Which of them the first record had is not known.

## A copy was dated too late

A watcher stamps a sample once it has read the folder. It saw a copy, was held up, and stamped it 1.2 s after its last claim had ended. A new campaign had claimed the file meanwhile, which was rightly read again.
The judge took the stamp for a time at which the first copy was there, and so found two copies under one claim.

**Fix.** A copy that only one sample had counts from that sample's start. Other copies are dated as before. With the fix, that record passes.
With no added sleep, a sample and its pause took up to 0.14 s, and 0.4 s on the crowded cores. The judge's slack is 0.1 s.

## A move passed for a read

Three files came to `s1` just after it had returned from a wipe, and to `s3` within a second. The copies on `s1` then went.
A worker shuns a node until three probes have passed. It hands back tasks whose inputs are there, and the leader then moves those inputs. A starved worker counts its probes more slowly.
The judge knew such moves only after a fault of the worker. And the local run kept no journal of tape, without which it excuses no move at all.

That record had no journal, so it cannot prove the move. A run in which a worker needed ten probes logged eight such moves from `s1`, and tape's journal has no second read of those files.

**Fix.** The local run keeps tape's journal. A second copy within 5 s of its holder's return is a move, if the first copy is still there and tape has read the file once.

**Wrong guess.** That the late stamp explained it all. The second run with sleeping watchers still failed after that fix.

**Tests.** The last two in `tests/checker/test_tape_reads.py`.

**Cost to the product.** Such moves are needless, since the node is sound again. They are few, and cost no tape. The same runs found [a real hang of the client](client-call-hangs.md).
