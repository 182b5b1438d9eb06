# With three witnesses, a power cut that one coordinator and one witness do not survive needs an operator

**Open.**

Found by a model tester.

**How it showed.** c1, c2, s1 and s2 wait for good, and say for what. Nothing is lost.

**Cause.** They cannot tell this from a roll-back of c1 and s1 beside a c2 and an s2 that are merely behind, which must
not start.

**What was tried.** Nothing was changed: both cases look the same to those present, so no rule can pass one and stop the
other. Five witnesses tell them apart, and so does starting the lost coordinator on an empty disk.

**Tests.** `tests/consensus/test_known_limits.py`, expected to fail.
