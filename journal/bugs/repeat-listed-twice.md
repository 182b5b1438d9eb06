# A call that was sent again was listed twice

Found by a model tester's checker of clients' records: six requests in 23 runs, with no double effect.

**Cause.** A `redo`, `retry` or `outputs --delete` takes several steps, so a repeat does what the first copy left. Its first step
was signed as a new decision. `restore` also named one forgotten redo of a step twice, once for each record of it.

**Fix.** A step is a continuation if a decision has its call's id and its words. With the id alone, a model tester hid a
delete from `decisions` by reusing another call's id. The names of forgotten redos are made unique.

**Tests.** `test_a_repeated_redo_is_no_second_decision`, and `test_a_restore_names_the_redos_since_the_backup`. Both fail without
the fix. Two first tries at the test showed nothing: only a first copy that stops half-way leaves the repeat anything to sign.

**Cost.** A repeat looks through the decisions once more for each step.
