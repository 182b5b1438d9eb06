# `inventory correct` added a file again under its other spelling

Found by a model tester, on real processes.

**How it showed.** `add` took `raw/a` for `/raw/a`, and told the user to `correct`. That added every file again, and corrected nothing.

**Cause.** `under_known_names` ran only for `scan`, and for `add` where no library was simulated.

**Fix.** It runs for every verb, `retire` too, wherever a site is connected. It also knows `//raw/a`, as XRootD's users write it, except in S3, where that is another key. Two spellings in one listing are refused, unless the inventory has both already: such twins must stay within reach of `retire`.

**Test.** tests/coordinator/test_preparation.py.

**Cost, and what else was considered.** One more look-up for each new name. The first version took S3's `//a` for `/a`; a test caught it.
