# Each try at a bad HPSS file left a draft, until the scratch was full

Found by a model tester, on real processes.

**How it showed.** No sound file could then be read.

**Cause.** [Drafts had been given their requests' names](two-gateways-share-one-hpss-draft.md), and only a release removed them. A failed or cancelled stage has none.

**Fix.** Each stage starts a helper in a session of its own, which removes the draft when a pipe from the script and its `hsi` closes.

**Test.** `test_a_stage_of_the_hpss_script_that_fails_or_is_killed_leaves_no_draft`, in tests/tape/test_commands.py.

**Cost, and what else was considered.** A `trap` misses the SIGKILL of a cancel. Removing other requests' drafts would let `library check` fail the gateway's copy. A crash of the machine still leaves a draft until its file is released.
