# A space in the scratch's path split `{output}` in a script, and `rm` took a user's folder

**Found.** By a model tester. With the scratch in `data disk`, `sh -c "rm -rf {output}/tmp"` removed
the folder `data` beside it.

**Cause.** Names were encoded for a script, and paths were put in as they are.

**Fix.** `Template.fill` refuses to put a path into a script unless it is one inert word. The
attempt fails as the worker's own trouble, with both cures, and nothing runs. A scratch whose path
is not text is refused at the start.

**Test.** `tests/worker/test_scratch.py`,
`test_a_path_that_a_script_would_split_is_not_put_into_one`. It failed before the fix.

**Rerun.** The script holds: the user's folder stays, and the task waits for a fit worker. Its
control holds.

**Cost.** A script that quoted its placeholders itself worked on such a scratch, and is now refused
there too.

**On the way.** Quoting the path is impossible: the word may be shell or Python, inside quotes or
not. A link with a plain name in `/tmp` was considered, and dropped: cleaners remove it, and a
container does not see it.
