# An inventory that could be read two ways is refused

**Problem.** Model testers found seven listings that were read wrongly with no word, and four earlier fixes had each left a guess behind. In each case the reader had two readings and chose the likelier.

**Rule.** Where the cells do not decide, the reader refuses, and the message names the one edit or flag that decides.

| doubt | the old guess | now | cost |
| --- | --- | --- | --- |
| checksums with digits alone | hex, unless one has nine digits | a letter or a padding zero shows hex, nine digits show decimal, or else the heading must say | a lone hex checksum is refused 2% of the time, by arithmetic: 9/16 x (10/16)^7. Our own exports write those with `0x` |
| a column `checksum` | Adler-32 | as `cksum`: its cell or `checksum_type` must say so | one heading to rename |
| `order` beside `offset` | the offset | they must agree along each cartridge | one more sort, only for such tables |
| a disk id of CTA | any instance's | joined within its instance; several instances need the column | none |
| a line above the header | a title, unless it looked like a row by three tests | refused if it has enough cells for a row, with any separator | `Site,CERN,raw,2027` needs a `#` |
| a last line with no end | whole, unless its dataset begins another's | also refused if no other row has its dataset | a line end to add |
| an entry with no checksum moves, or gains one | unchanged, with a warning | refused without `--unchanged`; the other way is `correct` | a flag in repack scripts |
| `%20` in a URL | the name's own | either reading that the inventory has; refused if it has both | none |

**Tried and dropped.**
- Telling a CRC from an Adler-32 by its halves, which are below 65,521 in an Adler-32: only one CRC in 2,000 fails that, so short listings pass.
- Refusing every last line with no end. A cut size, checksum or name fails loudly at the recall or the submission, so only the dataset needed it.
- Three earlier looks at [the rewritten file](bugs/r16-rewritten-file-passes-for-repack.md) sought a rule by which `add` could tell. There is none. They missed that the operator knows, and can be asked.

**What nobody can see** is now among the assumptions of docs/concepts/promises.md: a listing cut at a line's end (except under `psql`'s row count, which is checked), and a rewritten file that is listed as before or vouched for wrongly.

**Tests that changed with the contract.** The expected failure `test_a_file_that_passed_for_a_repack_can_still_be_corrected` gave way to `test_a_file_with_no_checksum_moves_only_on_the_word_that_it_is_unchanged`. The title `Site,CERN,Tier0,raw,2027` and the heading `checksum` moved from the accepted cases to the refused ones.
