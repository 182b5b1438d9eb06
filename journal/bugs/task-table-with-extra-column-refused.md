# A task table with any further column of text was refused

A model tester found it on real processes, before any release had it. `submit` exited 2 for every CSV with a column besides `task` and `file`.

**Cause.** Two fixes collided. [One](r15-sparse-column-is-dropped.md) uploaded each further column as lists of text, and [the other](small-upload-swells-leader.md) made the leader refuse lists, and over 16 columns. The first one's tests called the resolver directly, and its tester's script took any refusal for the right one.

**Fix.** The texts of all further columns travel in two columns of lists, texts and headings (`inputs/other_cells.py`), so a table may have any number. The leader allows those two, and weighs each text in them as a row.

**Test.** `tests/coordinator/test_tables_columns.py` submits columns of each kind to a leader, and failed before. The script holds, with its trigger and without. So do those of the two earlier fixes, and the refusal now names the column and the file.

**Cost.** A heading travels with each text, which Parquet stores once.

**On the way.** Just allowing lists would have refused a table with 14 further columns, and left their texts unweighed.
