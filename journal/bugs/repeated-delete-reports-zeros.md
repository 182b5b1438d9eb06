# A delete whose first answer was lost reported that it had deleted nothing

Found by a model, by reading.

**How it showed.** The client's own repeat of `outputs --delete` got zeros. That of a `redo` or `close` said that nothing had changed.

**Cause.** These take several steps, so a repeat runs them again to finish them. It then told only of what it had done itself.

**Fix.** Each part of a delete records the sums so far with its signature, and a repeat goes on from them. A repeat that finds nothing left says that the call has changed something.

**What else was considered.** One record of the whole answer at the end would be lost with a leader that dies just before it.
The rule "a repeat acts once, with the same outcome" was meant for the trials, but they have no calls: signatures begin in the coordinator. So it is checked on a real one, command by command.

**Tests.** `test_each_command_of_several_steps_answers_its_repeat_alike_and_acts_once` and its neighbours in `tests/coordinator/test_calls.py`.

**Cost.** One more small record for each delete.
