# A trial's `amend` was answered before its redo was reviewed, or had claims

**Found** by a model tester, on real processes. Beside a cancelled step, the redo was refused in silence once a minute, and even `approve --anyway` was refused. Otherwise the answer came up to 2 s before the claims, and staged files were read again.

**Cause.** [A command was checked as sent, and then became others](../commands-as-a-whole.md). The amendment only withdrew the revision, and left the rest to a chore.

**Fix.** The redo is reviewed before the amendment is recorded, and carried out before the answer. A repeat of the call finishes it too.

**Tests.** In `tests/coordinator/test_expansions.py`: `test_an_amendment_whose_redo_would_be_refused_is_refused`, `test_an_amendment_is_answered_once_the_trials_tasks_have_claims`.
