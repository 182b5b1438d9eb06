# One flipped bit in the leader's task list gave a task another task's input

Found by a model tester.

**How it showed.** Task 1 ran on the file of task 3 and committed, and `wait` exited 0.

**Cause.** A bulk file was hashed once in a process's life, and then mapped for weeks. A map shows whatever the disk
gives later.

**Fix.** What the catalog keeps is read into memory, and those very bytes are hashed. A job hashes each file before it
maps or scans it. A reader that finds a bad copy, in any process, leaves a note beside it and fails as unavailable,
which callers repeat; the store sees the note and fetches a good copy. All files are also read from the disk in turn, so
that copies do not go bad one after another unseen.

**What was tried.** Trusting a file while its time of change stays would have passed the scripts, which write to it, and
missed real rot. Time is trusted only for a ledger of over 64 MiB, and for a minute, during which it is in the kernel's
cache.

**Tests.** `tests/coordinator/test_tables_rot.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** Names and task lists, 3 GB for Helix, are now memory that the kernel cannot drop. A job takes about 0.7 s
longer for each GB that it opens, going by the known speed of SHA-256; it was not measured at full size.
