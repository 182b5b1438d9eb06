# `submit` crashed on a task table with `path` and a further column that had no text

A model tester found it on real processes, before any release had it. A column of numbers was enough.

**Cause.** Polars panics when the template is applied inside a column of lists that are all null. **Fix.** It is applied to [plain cells](task-table-with-extra-column-refused.md), and nothing is attached if there are none. It costs nothing.

**Test.** `tests/coordinator/test_tables_columns.py`, which showed the panic. The script holds, with its trigger and without.
