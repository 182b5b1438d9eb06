# A dead share behind a link in the destination cost the last copies

Found by a model tester, on real processes.

**How it showed.** A plain delete took them.

**Cause.** The look checked only mount points that lie under the folder by name.

**Fix.** It checks all into which the campaign's paths have led.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_a_look_finds_a_share_with_no_mark_gone`.

**Cost, and what else was considered.** It stayed open for deliveries that 0.4.0 made, since it recorded no such mount point. Nothing then tells a bare one from a subfolder whose files the owner has moved on.

**Since then** [one look for the files](../seen-before-removal.md) has taken the place of this fix.
