# With the first `cluster.toml` put back, two old logs outvoted the current one

Found by a model tester, on real processes.

**How it showed.** Three coordinators became one, with other witnesses. Later the first file was put back, and c1 started 8 s
after c2 and c3. They formed a cluster from their old logs, and a finished campaign was gone, with no alarm.

**Cause.** The gate tells a change by the roster in the freshest head, which was the first again. The first witnesses had never
heard of the change, and nobody asked the second. A sibling, found by reading: a coordinator that was behind could go on alone
with new witnesses, which had no mark to hold against it.

**Fix.**

- Before a generation forms without a coordinator, from a log that is not the freshest, or with a changed roster, the storage
  nodes that are no witnesses are asked for their marks. A later one stops it. This holds for any numbers of coordinators.
- A single coordinator asks them too, if one of its witnesses is new to its generation, and judges their marks as a witness's.
- It then gives the former witnesses the marks of its first two entries. So they refuse the old logs by the usual rule, even if
  the new witnesses are down or not in the file.

A seal would not have done: one past the mark is also left by any forming that failed, after which a majority must go on. Nor
would one mark at the start of the term, which a former coordinator's lost bid for the lead can equal. The first
version did not note a former witness as heard, and so could later take its own parting mark for a fork; the fifth test shows that.

**Tests.** `tests/consensus/test_rules_rosters.py`. The first four fail without the fix. The tester's script holds, with its trigger and without.

**Cost.** No start needs a further node. Those named above take up to 2 s longer if a storage node that is no witness hangs.
A start of all coordinators from the freshest log, with the same roster, asks nobody new.

**Open, and nothing can tell.** If the first witnesses were down at the change, and the second are down at the change back, no node
that is up knows of the time in between. To wait for every coordinator instead would end starts with a majority. The manual says to
restart all coordinators together, and a sixth test is expected to fail.
