# A stage was excused though it wrote through a copy of an inherited descriptor

Found by a model tester, on real processes.

**How it showed.** With `os.dup(3)` for each batch, a cut output committed.

**Cause.** The stage's own filter, which replaced an inference, showed only writes to the number 3. It was a wrong guess that a copy would still be open when the reader left.

**Fix.** Copying or mapping such a descriptor counts as a write.

**Test.** The script with `COPIES_3` in `tests/worker/test_roles.py`.
