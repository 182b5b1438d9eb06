# `rehearse` left a scenario's deadlines out

Found by a model tester, on real processes.

**How it showed.** A campaign that met its deadline in `simulate` ended 70% later in `rehearse`.

**Cause.** The two built a campaign's settings separately.

**Fix.** Both use `spec_of`, and the rehearsal puts the deadline on its own clock.

**Test.** `test_a_deadline_is_played_at_the_rehearsals_pace`, in `tests/rehearsal/test_run.py`.
