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

**Later.** [Handovers](../restores-and-rosters.md) replaced this fix, and its test that was expected to fail: a change now waits until the former witnesses have heard of it.
That left one way, found by reading. If they were named in `gone_witnesses` and come back with the first file, they vouch for the old logs, and nobody asked the second witnesses, though they were up.
A start without one of the coordinators now asks the other storage nodes again, and waits if one has a later mark. `test_old_logs_and_gone_witnesses_do_not_outvote_the_later_ones` fails without that.
A start of all coordinators does not ask, so no former witness can bar it. If the second witnesses are down too, no node that is up knows of the time in between. The promises assume that an operator who calls witnesses gone does not do that.
