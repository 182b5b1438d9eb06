# A repeat of a 0.4.0 campaign with `files` was refused after the upgrade

Found by a model tester, on real processes.

**How it showed.** The unchanged file was refused as having other tasks.

**Cause.** [The fix for a map's order](map-results-lose-the-order-of-files.md) renumbered the tasks of every campaign with `files`.

**Fix.** Only `map` asks for that order, by `Rules.as_named`. Other campaigns number their tasks as in 0.4.0.

**What failed.** It was first written down as a break. Taking the same files in another order for a repeat would have let `map` pair old results with the new order.
The first fix read the campaign inside `map`, and so ran Polars in a forked process, which hung. The tests of forks found that.

**Test.** `tests/inputs/test_document_everyday.py` expects the order of 0.4.0 again.

**Cost.** None.
