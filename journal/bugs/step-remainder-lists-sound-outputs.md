# A step's remainder listed tasks whose outputs were not lost

Found by a model tester, on real processes.

**How it showed.** Two storage nodes stayed away past their grace, with their disks whole. `outputs STEP --remainder` listed the tasks behind their outputs, even those at the destination. A plain campaign's remainder was empty, as the manual says.

**Cause.** `succession.through` served two questions with one test, "is a copy in reach?". That is right for whether a superseded output may go, and wrong for what is left to do.

**Fix.** The remainder gives its own test, `Campaign.lost`. What may be removed is unchanged.

**Test.** `tests/coordinator/test_steps_remainder.py`. The tester's script holds, also with `--control`.

**Cost.** None.
