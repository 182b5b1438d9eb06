# A single coordinator's roll-back of what it recorded while its witnesses were down could pass for good

**Fixed since.** Each entry waits for half of the witnesses, and a start hears over half. [The design](../restores-and-rosters.md) has the options. What follows is the earlier state.

**Was open.** It is now always noticed, but only once a witness that was up answers.

Left by [an earlier fix](r09-lone-short-rollback-unseen.md), and shown by a model in a test.

**How it showed.** All witnesses were stopped, an entry was acknowledged, and the coordinator was put back on a copy of its folder
from just before. It started with every witness up, and the entry was gone.

**Cause.** After a second without marks, entries went on with none at all. Nothing outside the one disk knew of them.

**Fix.** Each entry waits, without a limit, for its mark on one witness. After `leader_lease_s` of that, commands name the witnesses and exit
with 4, as with three coordinators. `backup` still works.

**What remains.** If only s3 has the mark, and the old copy starts beside s1 and s2, it serves until s3 answers. Those three have the very
bytes of a sound cluster whose s3 has died, and that must start. So the only cure is to wait for half of the witnesses at each entry. That
would take `status`, the alarms, `node destroyed` and `outputs --fetch` away whenever two of three storage nodes are lost, and would undo
[another fix](degraded-is-zero-with-most-nodes-gone.md). An ordinary fault would pay for one that needs an outage, a stop during it, a
roll-back, and the absence of just the node that had been up.

**Tests.** `tests/consensus/test_lone_marks.py`, `test_it_acknowledges_nothing_that_no_witness_has`, which fails without the fix. What remains is in
`test_known_limits.py`, expected to fail. The scripts of the single coordinator's earlier roll-backs still hold.

**Cost.** With every witness down, a single coordinator answers nothing but that.
