# Requests for one dataset stopped all commits

Found by a model tester, with the script of this name: three real coordinators, played nodes, and a small campaign whose commits were timed. [One allowance for a turn](../bounded-turns.md) has the design and the figures.

**How it showed.** With 400 requests for the same 2,000 files, no campaign committed for 65 CPU-s.

**Cause.** A file with over 64 readers cost several NumPy calls for each campaign, when it was looked up and when it arrived. Steps were bounded by files, and not by their readers. Each arrival also left an array of one task in each queue, and every count of ready tasks went through those.

**Fix.** `Readers.crowd` gives pairs for the campaigns that have few readers. Such a file is looked up only when it is asked about, and both that and its arrival spend the allowance. The longest gap is 0.4 CPU-s.

**Test.** `tests/core/test_growth.py`, the scenes `files_of_a_crowd` and `readers_of_a_dataset`; `tests/coordinator/test_pacing.py`.
