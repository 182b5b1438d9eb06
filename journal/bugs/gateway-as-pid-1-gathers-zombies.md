# A gateway with no init gathered zombies behind an XRootD redirector

Found by a model tester, on real processes: 43 zombies after 20 calls. [A fix in this round](wrapped-xrdfs-releases-twice.md) had caused it.

**Cause.** The signal that ends `xrdfs` now ends the call's shell too, and behind a redirector it comes in every stage and release. The shell's children then fall to the container's first process, and the gateway waited for none of them.

**Fix.** After a shell was killed, the gateway waits for those of its process group that have become its own.

**Test.** `tests/storage/test_programs.py`.

**Cost.** None under an init. A call that times out still leaves a few zombies there, as it always has.
