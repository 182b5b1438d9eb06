# With no checksum, a file that was written anew at the same size passes for a repack

**Fixed** by [asking](../inventories-that-ask.md): `add` refuses such a move without `--unchanged`. What follows is from before.

It was in the project's own records, and a model tester showed it on real processes. `inventory add` says "moved", `outdated` has nothing, and `inventory correct` of the same row then changes nothing.

**Cause.** The two listings are the same in either case, so no reader can tell. Refusing every move without a checksum would end repacks at such sites, which the manual promises.
What could tell is the file itself: keep the Adler-32 of its first recall, and compare at the next. That is a record for each recall, and finds the change only when the file is read again. It has not been built.

**Second look.** Three designs were worked through, and none was built.
- The first recall's sum does not help in the tester's case, where the file is never read again.
- Marking each move that no checksum proves, for a later `correct` to heed, mends "`correct` then changes nothing". But a `correct` with the whole listing, or with an edited export, would then outdate the outputs of every file that was ever repacked.
- Heeding the mark only if `correct` would otherwise change nothing makes a repeat of a correction unsafe.

`inventory retire` and `inventory add` do mark such a file, and the manual now says so. `test_a_file_that_passed_for_a_repack_can_still_be_corrected` in `tests/inputs/test_inventory_repacks.py` is expected to fail.

**Third look: `add` cannot tell.** Take two sites. One repacks a file, and the other writes it anew at the same size. Neither has checksums. They give the same listings and the same answers to every call but a read of the
file, and its old bytes are on no tape any more. The manual promises the first that the move is accepted, keeps its claims and outdates nothing. So no rule can do otherwise at the second. Reading every moved file again would tell, if
the sums of first recalls were kept, but costs a pass over each repacked cartridge that nobody ordered.

A fourth design for `correct` heeds the mark only if *every* row that it is given is marked and otherwise unchanged. That is safe to repeat, and spares whole listings. But then a row's effect depends on its neighbours: add one more row, and the
first is passed over. It would do no more than `retire` and `add`, so it was not built.

What was mended is the answer. `add` no longer says only "moved": it counts the files that it took on trust, and names the way out (`test_a_move_that_no_checksum_proves_is_not_called_proven`). The script accepts that and now holds, with and
without its trigger. But a warning is no fix, so the bug stays open, and the test above stands for it.
