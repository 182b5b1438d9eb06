# Readers of a mirrored bundle kept all slots for 30 s when its node was paused

A model tester showed this on real processes.

**Cause.** A runner dialled only the original, and the attempt was not handed back since a mirror was in reach.

**Fix.** The worker's client fetches mirrored inputs. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/storage/test_mirrors.py::test_no_runner_is_sent_to_the_silent_node_of_a_mirrored_file`.
