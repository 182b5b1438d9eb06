# A step that was redone twice before a delivery left the first release's files at the destination

**Found** by a model tester, on real processes, with the destination away. `wait` exited with 0.

**Cause.** Where paths may be shared, each old file is left to one of the outputs that are looked up together. That was the first redo's, which
had been superseded meanwhile and was never delivered.

**Fix.** The lookup finds earlier outputs only for those that stand.

**Test.** `tests/coordinator/test_lookups.py`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None. An output that is superseded after its lookup does no harm, since its successor lists all the old files again.
