# `wait` hung on a paced parent, beside an unrelated idle production

Found by a model tester, on real processes.

**How it showed.** A step's held tasks had stopped its intermediate parent. Neither became `held` beside an open production with nothing to do, or beside a `drop` campaign with a file in its way.

**Cause.** Both counted as about to free room for outputs.

**Fix.** A campaign counts only if it has something to run, or a delivery that is not refused.

**Test.** `tests/core/views/test_awaited.py`: `a_production_that_waits_for_new_files_will_free_no_room_for_outputs`, and the next.

**Cost, and what else was considered.** Beside a destination that is down (`HOW=dest`), `wait` still goes on. That is meant: the destination may return unasked, and the room that it frees can start further tasks.
