# Refuse rather than guess, in the files that users write

A misread inventory is found out weeks later, as a recall that fails its size check or a task that
never existed. So each reader must give the same table for a file however it was saved, or name the
line and the cause.

## Decisions

These were reasoned, not measured.

- **Cells are read as text by PyArrow, and converted here.** Type inference would turn cartridge
  `007` into 7 and the checksum `1e345678` into a float. PyArrow numbers ragged rows only on one
  thread, and we pay that: 16.8 s for 20 million rows, against 5.5 s from Parquet.
- **No cell may span lines.** That is valid CSV, but one stray quote in a column that we ignore would
  swallow the rows after it without a word.
- **Lines above the header are a title, unless one looks like a row.** `sort` moves a header into
  the middle of a file, and skipping to it would drop all that is above.
- **An order becomes an estimated offset on the way in**, so that the scheduler knows one kind of
  position. A plain running sum of sizes would start a later listing of a cartridge's tail at zero,
  on top of its head, so each unlisted number counts as a file of mean size.
- **CTA lists one cartridge at a time**, so a file's second copy can arrive alone and look like a
  repack. A row that is known only as a later copy carries its place as both copies, and the two
  listings then merge in either order.
- **Groups are formed by name, not by place on tape.** Tape order would save locates where names and
  places disagree, but a repack would then regroup the tasks, and a repeated submission would be
  refused as different.
- **Skipping an unknown input of a task table drops the task.** Running it on the rest would commit
  a wrong output.

## What testing found

Small samples of all eight kinds of file were rewritten in 244 ways, as spreadsheets and editors save
them. None was silently misread. Four ordinary forms were refused. A trailing comma in Rucio's
listing is now accepted. A name with decomposed accents is still unknown, since to the tape system it
is another name, but the message now says why. Exponents, in two kinds of file, stay refused.

Reading the parser again then found two misreads that the rewriting had missed. In `a, "T1"` the
quotes became part of the cartridge's name. A header with both `name` and `path` took `path`, though
that could be a folder; it is now refused.

17,500 randomly damaged files (`CAROUSEL_DAMAGE_ROUNDS=2500 pytest tests/inputs/test_tables_damaged.py`) gave
no crash, and one refusal that did not name its file: a Rucio listing with only separators in it.

Still undetectable: a size rounded to a plain integer, a last line cut inside its last number, and a
decimal checksum column so short that no value has nine digits.

## What the rewriting could not find

"None was silently misread" held only for rewritings that keep a file's meaning. People's own files
then gave four misreads, and each had one cause: we dropped something that the user had written, on
the ground that it did not matter.

| dropped | result | now |
| --- | --- | --- |
| A Rucio name's scope | two files became one, or one got the other's bytes | the scope must show in the path or the dataset, or size and checksum must agree |
| A task table's other columns | a task committed without its calibration | refused if the column holds inputs |
| `checksum_type` | a CRC-32C was taken for an Adler-32 | refused |
| The difference between two spaces | a second dataset, which no campaign asked for | datasets and patterns are compared by how they look |

Asking what else is dropped gave: a column or a row of units; a second position with no cartridge;
compressed listings in a CTA folder; task names that look alike, which split a task; and the name and
known inputs of a skipped task. That last was the worst, since the remainder then offered a task with
only the missing input, and no shared file, which would have run and committed.

- **Which other columns hold inputs?** Refusing all of them breaks tables with `seconds` or `output`.
  Using them means guessing their order, and an empty cell shifts `{input1}`. Looking only at the
  shape of a value misses bare names. So up to 1,000 cells of each text column go to the leader, and
  one that the inventory has refuses the table. The client refuses the plain cases itself (`file2`,
  or the same top folder and a suffix), which covers inputs that are not on tape yet.
- **Datasets are folded and tasks are refused.** Folding two datasets can only add files that look as
  if they belong. A task's name becomes a path, so we do not change it.
- **`|` is also `cut`'s separator.** It is refused only before a word that could be a program. The
  check runs at submission alone, so accepted campaigns run as they did.
- **`4G` is binary.** Slurm, `df` and `ls` mean that; Kubernetes does not. For a memory request the
  larger reading is the safe one.
