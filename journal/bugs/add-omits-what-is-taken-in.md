# `inventory add` now and then did not say what an open campaign took in

Found when a tester's script, waiting-tasks-vanish, could not set up its control on a busy machine. Four more runs could. The cause is from reading.

**Cause.** The leader also looks for new files once a second. If that look fell between the record of the files and its acknowledgement,
it took them in, and the call had no news to give. Nothing was lost.

**Fix.** The routine look skips its turn while a call holds the inventory's lock, since that call looks next. A round that began before the
call, and is slow over one of several open campaigns, can still get to a later one first.

**Test.** `tests/coordinator/test_growth.py` fails without the fix. It tests the skipping alone.

**Cost.** A campaign that has rested, or was refused for room, looks again only once no change of the inventory is under way.
