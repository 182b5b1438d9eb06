# A write that the worker's disk lost got into its cache

**Found** by a model tester. A thin disk was full during one fetch, and 12 of 12 tasks then committed on a shared input with zeros in it.

**Cause.** The cache took an entry's Adler-32 by reading the file back. An attempt that shared another's fetch got no sum at all.

**Fix.** Each way to get an input gives the sum that the bytes had as they came from the node, and every copy on the worker is checked against that.

**Test.** `test_what_the_disk_has_lost_of_a_cached_input_is_fetched_again` and `test_what_the_disk_has_lost_of_a_shared_fetch_is_not_copied`.

**Wrong guess.** That `Input` must carry the sum. The node's reply already has it, so the protocol is unchanged.

**Cost.** One more pass over a copy of a shared fetch, and one less over a file that is cached.
