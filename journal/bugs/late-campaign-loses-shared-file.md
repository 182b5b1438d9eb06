# A campaign that was submitted during a redo was delivered by a file that the redo then removed

A model tester found it while attacking the fixes; e457525 has it too. Its output had been dropped, and both `wait`s exited with 0.

**Cause.** [The turn](redo-removes-file-shared-meanwhile.md) was taken only if a sharer existed at the lookup. **Fix.** When any campaign gets a destination, each route with outputs in hand looks for sharers again, and takes
the turn if there is one now. Always taking it would have made every replacing redo deliver in batches. **Cost.** A pass over the routes for each such submission.

**Test.** `tests/storage/export/test_folder.py`, `test_a_campaign_that_comes_during_a_removal_is_not_delivered_by_that_file`, which failed before. The tester's script now holds, with its trigger and without.
