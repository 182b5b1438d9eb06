# A `set +e` in a here-document let a sourced one hold in a subshell

Found by a model tester, on real processes.

**How it showed.** 93,853 of 400,000 rows committed.

**Cause.** Here-documents were left out of one of two counts, so that `set +e` passed for one in quotes.

**Fix.** Leaving them out was undone.

**Test.** `test_nor_can_it_beside_a_here_document_with_its_own`.
