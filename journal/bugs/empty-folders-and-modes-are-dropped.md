# An output's empty folders and modes were dropped

Found by a model tester, on real processes.

**How it showed.** A Git repository lost `objects` and `refs`, and a program its execute bit: at `--fetch`, at a destination and in a step. A step also got each subfolder's files in a folder apart.

**Cause.** An output was a list of names, sizes and bytes.

**Fix.** A result also names its empty folders and executables, and the ledger keeps that as `tree`.

- `--fetch` applies it.
- A step's or a lease's inputs from one output lie as they were written. The empty folders that its patterns match come with the output's first file, so each reaches one task, as each file does.
- A folder gets both before the output counts as delivered, and `collect` removes the folders again. The mode is set on the draft, so no node ever changes a file that it finds at a path.
- Every manifest lists both, so they can be made again from an object store or a grid site.

**Tests.** `tests/cli/test_outputs_tree.py`, `tests/worker/test_input_trees.py`.

**What else was considered.** A hidden file in the output would have become a step's input. A refusal would fail tasks that leave an empty `logs/`. S3's marker objects are no standard, and some stores let them stand in a file's way.
To send each task all the empty folders of an output that is shared out would cost files times folders.

**Cost.** One column, which older segments lack, and two keys in a manifest's line. An output has at most 10,000 empty folders, whose names count with its files'. A task fails by name if those of its inputs have over 4 million characters, since its assignment must fit a frame.
