# With a saved `cluster.toml`, `restore` believed former witnesses

Found by a model tester.

**How it showed.** The witnesses were changed after a backup. With the old file, `restore` said "nothing is lost" of 33
entries, and used an epoch again.

**Cause.** Only the file's witnesses were asked, and a former one still called its mark current.

**Fix.** `restore` asks every storage node. A change of witnesses also seals the other storage nodes, so a former
witness shows that it is behind even if the file does not name the new ones.

**Tests.** `tests/consensus/test_restore.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None. A former witness that was down at the change, with a file that names no new one, still cannot know.
