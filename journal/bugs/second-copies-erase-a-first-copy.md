# Two sites that mirror each other lost first copies

Found by a model tester, on real processes.

**How it showed.** Each site's whole listing was added with `--second-copies`. A site's own files lost their copy there, and waited while the other was down.

**Cause.** A second copy at the first copy's own place made an entry with the same place twice, which means that it has no first copy.

**Fix.** Such a row changes nothing.

**Test.** `test_a_first_copy_that_is_listed_among_second_copies_stays_the_first`, in `tests/inputs/test_inventory_copies.py`.
