# Two gateways whose disks stalled in turn swapped duty for ever

A model tester found it on real processes. Each gateway's disk was frozen for 3 s in every 6, out of step. In 180 s the duty changed 58 times, and no task ran. With no standby the same stalls let the work go on.

**Cause.** Each relief takes back all reads, and nothing limited how often that came. Absences add up, so each new complaint made the one on duty down at once. The other's probation is dropped when both would be lost, so it was up as soon as its complaint ended. The rule for [short stutters](r35-stuttering-disk.md) was suspected, but these stalls are long enough for four missed probes, and the core swaps on any complaints that alternate.

**Fix.** `core/peers/tape_services.py` damps reliefs that follow one another. The first two are as before. For the next, the present fault must have lasted 5 s, then 10, and so on up to 160, or the turn of duty 30 times as long. A turn of twice the next such length ends the damping. A service with no connection is relieved as before.

**Not taken.** A least time on duty alone would keep one whose disk then hangs for good. Passing over a standby with strikes would too. Counting only unbroken faults of 11 s would still swap for ever with stalls of 15 s.

**Test.** `tests/core/peers/test_tape_services.py`: stalls of 3 and 15 s changed the duty 194 and 40 times in 600 s without the fix. Another test has a service fail for good after many changes. The script holds, and so does its control.

**Open.** That has a cost, which breaks a promise: from the fifth relief in quick succession, a service that hangs is waited for longer than 11 s. A test of that is expected to fail. A new leader starts the count again.

**Since fixed.** The damping now ends once both have been up for one and a half mounts.
