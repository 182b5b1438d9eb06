# Open: a single coordinator serves a rolled-back machine

Found by a model tester, on real processes.

**How it shows.** One witness is away while changes are made. The machine of the coordinator and a second witness then comes back on an old copy, and the third witness is late. The old catalog is served, and takes changes, until the third comes.

**Cause.** `LocalLog._hear_witnesses` counts restarted witnesses in full. `_begin` only notes that `rules.vouch` has failed.

**Not tried.** Waiting for `vouch` should cure it, as for several coordinators. A start after a power cut would then need all three witnesses.
