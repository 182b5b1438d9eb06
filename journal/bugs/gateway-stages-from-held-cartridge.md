# The gateway had the site mount a cartridge that was on hold

**Found** by a model tester, on real processes. After one bad file elsewhere, it staged a file of it to test
the site. It came with that test.

**Cause.** The gateway was never told of holds.

**Fix.** The leader sends it `OnHold` after its hello and at each change, and the test takes no file of those
cartridges.

**Test.** `tests/tape/test_held_witness.py`, `test_no_file_of_a_held_cartridge_is_staged_as_a_witness`. It
fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** One more message. A test that is under way at the `hold` is not called off.
