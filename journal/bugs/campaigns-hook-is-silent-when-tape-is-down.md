# A campaign's hook heard nothing while tape was down

Found by a model tester, on real processes.

**How it showed.** A hook with `--campaign`, the only kind that an owner may have, was told nothing in 80 s.

**Cause.** `tape_down` takes the place of each campaign's `campaign_stalled`, and such a hook gets only its campaign's alarms. An absent storage node did the same.

**Fix.** The survey keeps the alarms that were left out, and hooks that name the campaign get them.

**Test.** `tests/core/views/test_awaited.py`: `a_campaigns_own_hook_hears_of_its_stall_when_tape_is_down`.

**Cost, and what else was considered.** To list them all would have sent the shift's hook a hundred notices for one fault.
