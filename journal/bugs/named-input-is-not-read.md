# A task named two inputs, read one, and committed

**Found** by a model tester, in a script and in a mapped function. [An earlier entry](mention-of-inputs-passes-for-reading.md) had called it beyond any rule.

**Cause.** Only the command's text was checked.

**Fix.** `worker/unread.py` watches the inputs with inotify, which needs no stop. An attempt fails if it has opened, moved or linked some of the inputs that it was handed, and not all. `unread:1` excuses that.
A task with one input pays nothing.

These pass, so that sound programs keep working: a command that opens none, as one that lists names or reads on another machine; empty files; a list of all inputs that has shared files or a parent's outputs; and `{inputs_file}`, folders and `task.inputs`, among which a program chooses.

**A wrong guess.** The first version spared only the inputs that the leader marks as worth caching. The manual's own quality step gets a calibration that it does not need, and its last three tasks were held, since that file was no longer marked.

**Rejected.** Times of access: a private copy that an earlier task has read keeps its time, and setting the time would spoil the copy, or change a file that is read in place.

**Limit.** A runner that gets no inotify instance, of which a user has 128 by default, checks nothing. A file that is opened and not read passes.

**Test.** `tests/worker/test_unread.py`.
