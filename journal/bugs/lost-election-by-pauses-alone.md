# Pauses of the leader alone could leave a lost bid that rolled the catalog back

Found by a model tester.

**How it showed.** Pauses of under 3 s, then `down` and `up`: acknowledged commits were gone.

**Cause.** The cause, fix, tests and cost are those of [the lost election](lost-election-rolls-back-catalog.md).

**Rerun.** The tester's script holds, with its trigger and without.
