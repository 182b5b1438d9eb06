# The remainder of a remainder gave a task inputs that it never had

Found by a model tester, on real processes.

**How it showed.** With `shared = ["/raw/bias.fits", "{input_dir}/calib.fits"]`, a remainder was run while one input was still
missing. Its own remainder listed `/raw/calib.fits` too. Where that file existed the task committed with it, and elsewhere
the table was refused for ever.

**Cause.** A skipped task is listed as its own rows and what `shared` gives for each. A remainder's rows include the shared
files. The fixed ones counted as the task's own, and so did a companion when it or its file was unknown, since companions
were told by their ids in the inventory.

**Fix.** In a task with an unknown row, the same rule is applied to the names, with a URL standing for its path. A fixed file
gets no companions. This also ends false reports of unknown inputs, such as the header of a flat.

**Test.** `tests/inputs/test_resolve_remainders.py`, which fails without the fix. The tester's script holds with its trigger, with
`--refused` and with `--control`.

**What failed.** The first try moved a listed fixed file to the end of every skipped task, which an existing test forbids. It
now moves only where `shared` has placeholders.

**Cost.** One more pass over the rows of the skipped tasks. A remainder that was already written wrongly stays so.
