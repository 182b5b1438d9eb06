# A paused campaign's room stopped another, with no alarm

Found by a model tester, on real processes.

**How it showed.** A paused campaign kept half the buffer, and another's tasks needed more than the rest. There was no alarm while a third worked.

**Cause.** `why` said that drives waited for room, and the third's reads excused that.

**Fix.** `room.kept_idle` compares the need with what stands idle, for requests too, and names the holders to [the search for whom it waits](../whom-a-campaign-waits-for.md).

**Test.** `tests/core/views/test_awaited.py`: `room_that_a_paused_campaign_keeps_is_named`.

**Cost, and what else was considered.** The wait itself remains, since nothing is evicted.
