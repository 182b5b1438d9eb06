# A worker that had lost the storage nodes kept a campaign's first tasks

Found by a model tester, on real processes.

**How it showed.** A lone task had no second attempt 100 s after its worker was cut off, beside two idle workers.

**Cause.** Only attempts past the typical run time were duplicated, and there was none yet. A worker that still hears the leader never expires. A task also got just one duplicate, even if that was cut off too, or handed back.

**Fix.** An attempt is also duplicated once its worker has been stuck for `worker_grace_s`, and for as long as it had run before. If it then has no duplicate on a sound worker or in the queue, it is stopped, and the task runs anew.

**Not chosen.** To have the storage client give up. A worker cannot know whether any other does better, so all would throw their results away in an outage.

**Tests.** `tests/core/tasks/test_silence.py`. The script holds, with its trigger and without.

**Cost.** More duplicates after a cut of over 15 s.
