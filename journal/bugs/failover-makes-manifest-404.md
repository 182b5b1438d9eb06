# A manifest that was being written at a failover ended in a bare 404

Found by a model tester.

**How it showed.** `outputs --manifest` exited 2.

**Cause.** An earlier fix empties the uploads' folder at the end of a term, and answers are written there too.

**Fix.** Only what was uploaded is removed.

**Tests.** `tests/coordinator/test_inquiries_large.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None.
