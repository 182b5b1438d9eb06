# A delivered file got another's bytes when two URLs led to one folder

A model tester found it on real processes. An `amend` left old orders running beside new ones.

**Cause.** Both used one draft name. Each checked its own open file, and then linked whatever had the name.

**Fix.** The node links the descriptor that it checked. If the name was taken from it, the link fails, and the output is tried again.

**What was weighed, and wrong guesses.** A draft name with a hash of the path would still be shared by two spellings of one path. To let orders for one output wait for each other would let a hung destination hold up the next.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_a_draft_whose_name_another_order_has_taken_is_not_linked`.

**Cost.** One more `open` for each file.
