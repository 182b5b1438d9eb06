# A scan whose answer was lost reported no new and no changed file

Found by a model tester, on real processes, with the script `python/scan-after-lost-answer-hides-changes.py`.

**How it showed.** A relay dropped the leader's first answer. `inventory scan` exited 0 with `0 added`, and said nothing of a known file that had grown.

**Cause.** The catalog knew that the call had been carried out, and not what it had answered. The repeat got an outcome of zeros. So did a repeated `inventory add`, `abandon` or `cancel`.

**Fix.** `Signed`, which is in the same batch as the change, carries the outcome's fields. A repeat returns them, at any later leader too. A repeat of a change of the inventory also waits for open campaigns to take in the files, as the first did.

**Test.** `tests/coordinator/test_calls.py`, `test_the_next_leader_knows_what_a_scan_found`, `test_a_repeat_gives_the_first_outcome_and_takes_no_further_task` and `test_the_oldest_answers_make_room_for_the_latest`.

**What failed, and wrong guesses.** The first draft kept each answer with its decision, of which there are 20,000. But a scan's answer may name 10,000 files, so hourly scans could have grown the catalog by a gigabyte. The answers now have a table of their own, of 4 MiB beside the latest. A scan whose answer has left it says that figures are missing.

**Cost.** A new field in `Signed` and two in the catalog (format 3). A message is kept up to 1,000 characters.
