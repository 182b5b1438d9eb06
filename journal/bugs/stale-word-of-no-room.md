# An upload that had found room could lose its slot, and a campaign its one trial

**Found** by a model, reading [the fix](two-waiting-campaigns-rerun.md) for campaigns whose outputs find no room. All three leads showed in tests of the real parts. None was run on a whole cluster.

| how it showed | cause | fix |
| --- | --- | --- |
| A campaign that had found no room waited up to 20 times its patience for a slot, although its trial was long due | The trial was spent at each such interval even if no attempt was in its way | It is spent only when one gives way |
| Room that was found while a worker had no link, or within a second of its new one, was never told. The same leader then counted the upload as waiting, and could stop it for another campaign | A new link forgot what had been told, and the report with it | The worker keeps the last word on each attempt, and says it again on a new link |
| Likewise for an output that had one copy, and then found room for its second | Only the search for two nodes said so | The second copy asks for its room first too, and says when it has it |

None lost anything but time: an attempt that gives way uses no retry.

**Not done.** An output that is stored again after a stale verdict still does not take the word back. It holds no slot by then.

**Tests.** `keeps_its_trial` in `tests/core/tasks/test_giving_way.py`, `around_a_change_of_link` in `tests/worker/test_node.py`, and `with_one_copy` in `tests/storage/test_space.py`. Each failed without its fix.

**Cost.** One more round trip for a large output's second copy, after a first try has failed.
