# An inventory's column `cksum` was taken for Adler-32, which made sound files unreadable

A model tester found it on real processes, before any release had it. The column held the CRCs that cksum(1) prints. Each file was recalled, and failed its check.

**Cause.** [An earlier fix](checksum-heading-is-ignored.md) read `cksum` and like headings as `checksum`, and a CRC has the form of an Adler-32.

**Fix.** Such a column is read only if its cells or `checksum_type` say Adler-32. Otherwise the table is refused, with the advice to rename the column or delete it.

**Test.** `tests/inputs/test_inventory_repacks.py`, `test_a_checksum_of_no_stated_kind_is_neither_guessed_at_nor_dropped`, which failed before. The script can no longer set its scene up: `inventory add` refuses in the client, before anything is sent. Its control holds.

**Cost.** A site whose `cksum` is an Adler-32 must rename the column.

**On the way.** The values cannot tell: both halves of an Adler-32 are below 65,521, but so are those of nearly every CRC. The heading `checksum` is still read as Adler-32, as the manual of 0.2 promises, so a CRC under it still fails its recalls.

**Later.** The heading `checksum` must now state its kind too: see [inventories-that-ask](../inventories-that-ask.md).
