# A repeat of a 0.4.0 campaign with `files` can be refused

Found by a model tester, on real processes.

**Cause.** [Tasks now follow the order of `files`](map-results-lose-the-order-of-files.md), so the same file gives other task numbers.

**Decision.** It is left as a break, with its upgrade step. Taking the same files in another order for a repeat would let `map` pair old results with the new order, in silence. The refusal is loud, and changes nothing.
