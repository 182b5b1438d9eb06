# Over 128 MiB of inputs' names, or a stored `env` of over 64 MiB, cut a worker off

**Found** as siblings of [two](kept-results-too-large-to-report.md) [finds](amended-env-cuts-off-workers.md) of model testers.

**Cause.** A link with 128 MiB waiting was closed as too slow, even if all of it was queued in one turn. And a campaign's settings travel in one frame.

**Fix.** A worker's tasks no longer count as lag, on its own link or a relay's: its slots limit them. Settings of over 6 MiB, with which Linux starts no program, are not sent.
Their attempts fail as `bad command`, and say what to amend.

**Test.** `tests/net/test_parts.py`, `test_a_worker_may_be_given_more_names_at_once_than_its_link_may_lag`, on real links, and `tests/worker/test_stored_settings.py`. Both fail without the fix.
They replace two tests that were expected to fail, which weighed the messages before the places where the fixes went.

**Rerun.** e457525 stored a campaign with 70 MB of `env`. After the upgrade its attempts failed with that message, and a campaign beside it finished.

**Cost.** The leader may hold the names of all of a worker's attempts, up to 4 MB each, until its link has taken them or its lease ends.

**On the way.** Pacing in the dispatcher would bound that memory, but no report says which assignments have arrived, and a fixed number of inputs for each worker would idle slots when names are short.
