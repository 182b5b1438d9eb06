# An output's empty folders and modes were dropped

Found by a model tester, on real processes.

**How it showed.** A Git repository lost `objects` and `refs`, and a program its execute bit.

**Cause.** An output was a list of names, sizes and bytes.

**Fix.** A result also names its empty folders and executables. The ledger and the manifest keep that as `tree`, and `--fetch` applies it. Deliveries and steps' inputs still do not: there was no time for those, and S3 has neither.

**Test.** `tests/cli/test_outputs_tree.py`.

**Cost, and what else was considered.** One column, which older segments lack. An empty folder's name now falls under the limits on files' names. A hidden file in the output would have become a step's input. A refusal would fail tasks that leave an empty `logs/`.
