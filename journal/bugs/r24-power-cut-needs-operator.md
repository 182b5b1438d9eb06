# With three witnesses, a power cut that one coordinator and one witness do not survive needs an operator

**Open.**

Found by a model tester.

**How it showed.** c1, c2, s1 and s2 wait for good, and say for what. Nothing is lost.

**Cause.** They cannot tell this from a roll-back of c1 and s1 beside a c2 and an s2 that are merely behind, which must
not start.

**What was tried.** Nothing was changed: both cases look the same to those present, so no rule can pass one and stop the
other. Five witnesses tell them apart, and so does starting the lost coordinator on an empty disk. [The start gate](../start-gate.md#the-case-that-cannot-be-won) has the proof.

Three other defaults were weighed, and not built:

- *The coordinators as further witnesses.* The proof speaks of machines, and these are the same six.
- *The tape service as a fourth.* Four help only if a mark needs three. Then commits would stop without the tape service's machine
  and one storage node, which they outlast today.
- *Five storage nodes from `init`.* The default count applies only to a cluster on one machine, since a site names its hosts. There no
  node stays away: with every process killed and the folders of c3 and s3 removed, a plain `carousel up` brought back all six commits, on real
  processes. Five would make the script hold, help no site that has three hosts, and break each program that adds an `s4`.

The proof needs a roll-back to be possible while commits go on without one coordinator and one witness. So a flag for a clean stop cannot help, since a copy of a running disk looks like one after a power cut.
Nor can a record that a witness is away: the copy can be older than that record. [A single coordinator](single-serves-a-rolled-back-machine.md) waits for the same reason.

**Tests.** `tests/consensus/test_gate_known_limits.py`, expected to fail.
