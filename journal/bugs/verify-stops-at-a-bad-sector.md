# `library verify` ended at the first read error, and named no cartridge

Found by a model tester, with one `EIO` put in by strace.

**How it showed.** It said only "Input/output error", and a second damaged cartridge went unreported.

**Cause.** `accession.audit` caught only the product's own errors.

**Fix.** An error of the disk, in a cartridge or in its entry, makes that cartridge damaged, and the rest are checked. It also reads them from the disk, and not from the kernel's cache.

**Test.** `test_a_bad_sector_names_its_cartridge_and_hides_no_other` in `tests/tape/test_accession.py`.

**Cost.** A `verify` just after an ingest is as slow as the disk.
