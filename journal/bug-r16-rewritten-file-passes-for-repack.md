# With no checksum, a file that was written anew at the same size passes for a repack

**Open.** It was in the project's own records, and a model tester showed it on real processes. `inventory add` says "moved", `outdated` has nothing, and `inventory correct` of the same row then changes nothing.

**Cause.** The two listings are the same in either case, so no reader can tell. Refusing every move without a checksum would end repacks at such sites, which the manual promises.
What could tell is the file itself: keep the Adler-32 of its first recall, and compare at the next. That is a record for each recall, and finds the change only when the file is read again. It has not been built.

**Second look.** Three designs were worked through, and none was built.
- The first recall's sum does not help in the tester's case, where the file is never read again.
- Marking each move that no checksum proves, for a later `correct` to heed, mends "`correct` then changes nothing". But a `correct` with the whole listing, or with an edited export, would then outdate the outputs of every file that was ever repacked.
- Heeding the mark only if `correct` would otherwise change nothing makes a repeat of a correction unsafe.

`inventory retire` and `inventory add` do mark such a file, and the manual now says so. `test_a_file_that_passed_for_a_repack_can_still_be_corrected` in `tests/inputs/test_places_and_sums.py` is expected to fail.
