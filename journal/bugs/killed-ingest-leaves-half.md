# An `ingest` that was killed left a whole inventory beside half of its cartridges

Found by a model tester.

**How it showed.** `inventory add` took it, `verify` passed, and a repeat was refused: all said that the data was on
tape.

**Cause.** The inventory was linked first, and only an `OSError` undid the links.

**Fix.** The drafts get a plan once they are whole, and the inventory is linked last. The next `ingest` finishes such
drafts, also those of an earlier release, and removes any others. Until then `verify` names what is missing.

**What was tried.** Undoing the links is simpler, but cannot tell an inventory that was never linked from one that has
been moved away and is in use.

**Tests.** `tests/tape/test_accession.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** Ingests into one library run one at a time.
