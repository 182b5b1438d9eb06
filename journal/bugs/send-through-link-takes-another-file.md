# `send` took another file through a linked folder

A model tester found it, with a script of this name. `../cuts.txt` was folded as text.

**Cause.** `os.path.abspath` does not follow links before `..`. `container` had the same mistake.

**Fix.** One function resolves the path up to its last `..`. It keeps later links, whose names are the user's.

**Test.** `tests/test_files.py`, `test_an_absolute_path_goes_up_from_where_a_link_leads`.
