# A redo deleted an intermediate output that was being kept, before it had a successor

A model tester found it on real processes. The redo then failed, and a file that no step had read was gone.

**Cause.** Superseded and valid outputs were removed by different rules. The first spared only a step's outputs, and only those not known to be bad.

**Fix.** [One module](../last-copies.md) says what may go. No standing order removes a superseded output with no successor.

**Test.** `tests/core/outputs/test_retention.py`.

**Cost.** Bad intermediate outputs keep their room until they are made again, or `outputs --delete --superseded`.
