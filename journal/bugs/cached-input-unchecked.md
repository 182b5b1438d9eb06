# A shared input that had rotted in a worker's cache was given to tasks

*With `in_place`, a large shared input is now mounted, and not copied: see [read-only-inputs.md](../read-only-inputs.md).*

**Found.** By a model tester. After one byte changed, 38 of 40 tasks committed on the bad
calibration.

**Cause.** A hit was only tested for existence.

**Fix.** The entry keeps the Adler-32 of what was fetched. Each task's own copy is checked against
it and the size. An entry that is wrong, gone or unreadable is dropped, and the file is fetched and
cached again. Entries are named by a counter, so no two share a file.

**Test.** `tests/worker/test_wrong_bytes.py`,
`test_a_cached_input_that_has_changed_is_fetched_and_cached_again`. It failed before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** One more read of each copy, from memory as a rule.

**On the way.** Before, a file that a cleaner had removed was never cached again; that is mended
too.
