# `inventory correct` missed a new `fseq` on the same cartridge

A model tester found it: `outdated` listed nothing. Cause, fix and test are those of [bug-correct-ignores-new-order.md](correct-ignores-new-order.md). The script holds, with its trigger and without.
