# No command fetched the outputs that a redo had superseded and then could not make again

**Found** by a model while it fixed [redo-supersedes-what-cannot-be-remade](redo-supersedes-what-cannot-be-remade.md).
A file proved unreadable only after the review. The last trace of it was on the nodes and out of reach, and if it was a step's
intermediate, it was deleted at once.

**Cause.** `--fetch` took only valid outputs, and every superseded intermediate counted as waste.

**Fix.** `outputs --fetch DIR --unreplaced` copies the last superseded output of each task that has no valid one, and the
books mention it. A step's superseded intermediate stays until it has been replaced, unless the redo condemned it.

**Tests.** `tests/cli/test_steering_redo_unreplaced.py`, on real processes. They fail without the fix.

**Cost.** One option. Such intermediates take room during a redo, and count there among the other outputs.

**On the way.** The test that was expected to fail asked that the old output stand again. That was not done. An owner who names a
task has called its output bad, superseding at the replacement's commit lets two members stand for one task, and
undoing a redo would have to undo it in every step and destination too. So these outputs stay superseded, and the campaign ends
incomplete. An intermediate that the redo names, or that is made from such a one, still goes at once.
