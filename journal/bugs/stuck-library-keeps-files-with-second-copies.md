# Files waited at a library that gave none, though another had them

Found by a model tester, on real processes.

**How it showed.** East took requests and served none. Its reads were still on order after the time of 120 mounts, beside an idle `main`.

**Cause.** Only a library with no usable drive lost its reads. One in trouble kept all, to show when it had mended.

**Fix.** It keeps only those that no other library can make (`Outages._turn_reads`). Three more rules were needed:

- Its trouble may end with its reads, so it stays out for its spell, unless a file comes or no stand-in is left.
- A library that has lost reads stands in for no other until it gives a file, or for about a day, which doubles. Otherwise two sites with long queues would pass a read to and fro.
- A gateway answered a take-back only once the site had cancelled it, which under endless 429s is never. In trouble it now answers first, and undoes the request later.

**Test.** Those that use `stall` in tests/core/recall/test_outages.py, and `test_a_read_is_handed_back_while_the_site_is_too_busy`.

**Cost, and what else was considered.** A site that is only very slow loses those reads' places in its queue. Tasks with several inputs that need it can wait out the spell. Voiding all its reads, as for one that is down, was simpler, but files that only it has would never reach the head of a long queue.
