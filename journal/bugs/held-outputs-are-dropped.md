# Outputs that a restore held were dropped on the strength of deliveries that the forgotten redo had replaced

Found by a model tester, on real processes.

**How it showed.** A campaign had `drop`, and a step that had yet to read it. After a backup, a replacing redo and a restore it was held. The step ran, and the outputs were dropped.
After `resume` it was done, with all delivered, and no copy was left anywhere.

**Cause.** [The hold](r10-restore-forgets-redo.md) stopped deliveries, but whatever removes outputs still believed the backup's flags.

**Fix.** While a campaign is held, the turnover removes no delivered output, for `drop` or as an intermediate, and `outputs --delete` keeps them as undelivered. The end of a hold has the turnovers look again.
`resume` also takes the flag from a campaign whose destination has been removed, and keeps those outputs like any that it had not delivered. Intermediates that were never delivered go as before: no flag misleads there.

**Tests.** Five cases in `tests/coordinator/test_superseding_restored.py` fail without the fix. The tester's script holds after it, as does its control.

**Cost.** Those outputs take room until `resume`. A dry run during the hold can count outputs as going at once that will stay.
