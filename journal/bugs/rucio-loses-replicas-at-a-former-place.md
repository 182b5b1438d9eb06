# `register` gave the replicas at a former place to the reaper

A model tester found it at 81d249f5, with a script of this name. They followed a `collect` at the new place. `rucio-keeps-the-old-paths` showed exit 0 with every replica at the former folder.

**Cause.** A tombstone was matched by its output, and not by its files' paths.

**Fix.** Only a replica at a removed file's path is marked. No client may change a replica's path, so `register` exits with 1 while some are at old paths.

**Test.** `tests/client/test_registration.py`, `test_it_names_the_files_that_rucio_keeps_at_an_earlier_destination`.
