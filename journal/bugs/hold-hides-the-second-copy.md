# A hold hid a second copy in the same library

Found by a model tester, on real processes.

**How it showed.** Tasks waited for the held cartridge.

**Cause.** Plans choose only between libraries.

**Fix.** A hold gives such files a detour, as a cartridge that fails does, until it is released.

**Test.** `test_a_held_cartridges_files_come_from_their_second_copies` in tests/core/recall/test_media.py.

**Cost, and what else was considered.** One pass over the inventory for each held cartridge, when holds change at a site with second copies. Letting plans choose within a library was dropped, since it would change every plan at such a site.
