# A restore before the storage nodes were up held no campaign for a forgotten redo

Found by a model tester, on real processes.

**How it showed.** A withdrawn release's outputs were fetched as verified, though every witness had the redo in its mark.

**Cause.** `restore` decided what to hold from whoever answered at that moment, and took silence for "no redo". The same mistake was a known issue: a redo that nothing showed held nothing.

**Fix.** A restore that too few witnesses can inform holds every campaign. The first start must hear them anyway. It adds what their marks say, and narrows the hold if they suffice (`consensus/forgotten.py`).
A hold of all also goes into the head, or a second restore of that backup would believe the new marks. By reading, witnesses whose marks were older than the backup vouched that "nothing is lost". They now vouch for nothing.

To demand `rules.vouch` at the start was considered. After `carousel up` every witness has restarted, so it would have held all campaigns whenever one node was a moment late.

**Tests.** `tests/consensus/test_forgotten.py`. The script holds, with its trigger and without.

**Cost.** After the loss of most witnesses and a restore, each campaign needs a `resume`. One stored field.

**Left.** Witnesses that went back to a moment between the backup and the redo look like sound ones. And a redo is held, not replayed, since its entries are gone: the test of that in `tests/test_remainders.py` is still expected to fail.
