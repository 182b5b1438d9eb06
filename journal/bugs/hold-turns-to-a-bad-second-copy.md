# Undoing a hold did not free files whose second copies had failed

Found by a model tester, on real processes.

**How it showed.** Their tasks stayed held until the next slow try.

**Cause.** [A hold now turns files to their second copies](hold-hides-the-second-copy.md), and its end undid only the detours.

**Fix.** It also lets the cartridge's failing files begin anew.

**Test.** `test_the_end_of_a_hold_frees_files_whose_second_copies_have_failed` in tests/core/recall/test_media.py.
