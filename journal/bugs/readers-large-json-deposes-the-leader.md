# A reader's large JSON body cost the leader its term

Found by a model tester, on real processes, with the script `rights/readers-large-json-deposes-the-leader.py`.

**How it showed.** A `plan` with 5.5 million entries in `env` kept the leader from answering for 3 to 8 s. Each try deposed another leader.

**Cause.** Up to 64 MiB were decoded on the loop before any limit applied.

**Fix.** `bounds.check_body` counts commas and quotes first, and refuses more values than 1 MiB of settings can have. A command's names of tasks are skipped undecoded, and do not count. A `Content-Length` past the limit is refused before the body is read.

**Test.** `tests/coordinator/test_bounds.py`, `test_a_body_with_millions_of_values_is_refused_before_it_is_decoded`.

**What failed, and wrong guesses.** A lower limit in bytes for each route was rejected: 50 campaigns of 1 MiB, or a command that names a million tasks, are within the documented limits. A thread does not help, since the decoder keeps the interpreter's lock.

**Cost.** Three passes over a body of more than 1 MiB. A request may have half a million strings, beside names of tasks.
