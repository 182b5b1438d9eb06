# `outputs --delete` of a large delivered campaign took hours

Found by a model tester, with the script of this name, on three real coordinators with played nodes. [One allowance for a turn](../bounded-turns.md) has the design.

**How it showed.** Looking for the delivered files took 4 to 6 ms of CPU an output, which is over 20 hours for 20 million.

**Cause.** Each search of the ledger for 500 outputs was weighed by the whole campaign, so it started a process. It also decoded all the campaign's commits since the last checkpoint, which may never come once the campaign has ended.

**Fix.** A search is weighed by the tasks that it spans, and by that tail. A long tail that is searched twice without growing brings a checkpoint. An output now costs 0.24 ms. Sealing only after 128 MiB had been searched was tried first, and gave 0.85 ms. Sealing a tail that still grows was not tried, since by estimate it triples a busy leader's checkpoints, so a search of a running campaign may still start a process.

**Test.** `tests/coordinator/test_lookups_weight.py`.
