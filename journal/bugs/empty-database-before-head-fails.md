# A sound stage before `| head` fails if it has an empty output open for reading and writing

**Ended.** A stage's files are no longer watched: [only a plain filter may lose its reader](../cut-outputs.md).

Found by a model tester. It is a regression of [this fix](read-write-output-before-head-commits-empty.md): 0.4.0 commits `sqlite3 {output}/new.db 'SELECT ...' | head`.

**Cause.** An empty output that is open for writing counts as cut, since its bytes may be in a buffer or yet to come.

**Why no fix is possible.** The first line is sound, and the second is faulty:

```sh
sqlite3 {output}/new.db "$LONG_SELECT; select 1" | head
sqlite3 {output}/new.db "$LONG_SELECT; create table t as select 1" | head
```

Both were run. Each dies of `PIPE` in its first statement, and leaves a file of 0 bytes.
To count only files opened with `O_TRUNC` or `O_APPEND` would excuse both, since SQLite uses neither. So would a rule that knows SQLite.

**Why it is not undone.** The old bug was worse. It committed an empty result in silence, as for the second line and for any `fopen(OUT, "w+")`.
This one fails at once, names the file, and prints the `may_fail` line that lets it commit. A database in the working folder is excused.

**Test.** `test_a_stage_that_only_reads_a_new_database_among_the_outputs_is_excused` is expected to fail. Its faulty twin is `FILLS_LATER`, in the same file.
