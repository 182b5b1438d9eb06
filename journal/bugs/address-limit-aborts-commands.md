# Commands aborted or hung under a login node's `ulimit -v`

**Found by** a model tester.

**How it showed.** With 3.5 GB of addresses and 32 cores, `submit`, `plan` and `inventory add` failed for 30 files.

**Cause.** Polars starts about 100 threads there, and glibc reserves an arena of 64 MB for each.

**Fix.** Under such a limit, the command line allows glibc two arenas.

**Test.** tests/cli/test_address_limit.py.

**What failed, and wrong guesses.** `POLARS_MAX_THREADS` or `MALLOC_ARENA_MAX` cures it too, but payloads would inherit either. A program that imports the client keeps its own allocator's settings.

**Cost.** Under a limit, threads share the allocator's locks.
