# `amend --no-destination` removed the last copies of intermediate outputs

Found by a model tester, on real processes.

**How it showed.** Their folder had died and their step had read them, so the nodes kept them, with an alarm. Its cure, `amend --no-destination`, removed all 6.

**Cause.** With no destination there was no [look](../seen-before-removal.md), but the old delivery still counted.

**Fix.** With no destination, a standing order removes no valid output that was delivered.

**Test.** `tests/core/outputs/test_lookout.py`, `test_delivered_intermediate_outputs_stay_while_there_is_no_destination_to_look_at`.

**Cost.** They take room until a delete or a new destination, as the undelivered ones always did.
