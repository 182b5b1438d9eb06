# What the calls of a function share

**Problem.** A model tester ran the same code as a `function` and as a script, and got seven kinds of wrong commit. C's buffered output went to the next task's file or log. Variables
reached later tasks, and each call undid the import's `PATH`. Work that was handed to `atexit`, or to a pool from the import, was not waited for. `sys.exit("")` passed for success.
A copy that was read in place and kept open was read again after its node had emptied it.

| option | |
| --- | --- |
| A fork for each call | It isolates everything. But threads and GPU contexts from the import do not survive it, nothing can be cached, and a fork of an interpreter costs more than a short task |
| Put all state back | No list is whole: the tester's next had the time zone, the locale, random seeds and limits |
| **Keep files, streams and variables apart, and say that all else is shared, as in a loop** | chosen |

So after a call the process flushes, restores `os.environ`, and lives on only if its exit would have nothing to finish. Otherwise it exits, and is judged as a script. An exit function that a
module registers as it loads does not count, or a call that imports `logging` would end every process.

**A second try at one contract.** "Each call starts from the process as the import left it" would replace the list, and only a fork gives that. A fork, a trivial call and its exit took this much CPU,
in three runs of 300, untraced: 1.5 to 1.7 ms with nothing imported, 3.2 to 3.3 with NumPy, and 5.8 to 6.4 with PyArrow too. A whole call's overhead was then 2.2 to 2.5 ms, against a target of 1.5.
A fork also has a wrong answer of its own: a generator that the import has made gives every task the same random numbers. So the contract stays that of a loop, as in `multiprocessing.Pool` and Dask.
The list does not grow with libraries: it has only what the worker itself hands to a call (its folder, variables and streams), and what decides whether its output is whole.

**Memory.** A leak made modest tasks fail for what earlier calls had left. A process now ends once it is over the campaign's `memory`, a first attempt that is stopped in a used process
uses no retry, and every retry gets a new process. The guard also stopped a task while a dismissed process was still leaving, and now gives that 2 s.

**Mounts.** A shepherd's mount of a buffer kept a stopped node's disk in use. Unmounting it did not help, since the disk below then stays mounted in that namespace. So the shepherd is replaced.
Doing that after 2 s without a turn made 21 imports for 24 tasks, so a campaign that reads in place gets 10 minutes.

**Hoarding.** A worker that had asked for many short attempts kept them when they turned slow, and an urgent task waited 30 s. It now hands back those that it would not start within a second: 6 s.
