# `library verify` passed a library that had lost a cartridge

Found by a model tester.

**How it showed.** Exit 0, and the next `ingest` gave the label to other files.

**Cause.** Both knew only the files that were there, and a cartridge holds its own checksum but not its label.

**Fix.** `ingest` records each cartridge's checksum in `register/`, and gives no label twice. `verify` reports a
cartridge that is gone or is another, and in an older library a gap in the numbers.

**Tests.** `tests/tape/test_accession.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** One small file a cartridge. An older library that has lost its very last cartridge cannot know.
