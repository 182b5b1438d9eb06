# Outputs were delivered into a coordinator's data folder

Found by a model tester, on real processes, with the script `rights/owner-delivers-into-moved-data-folder.py`.

**How it showed.** With `--data DIR`, on a machine with a storage node, an owner's files landed in the coordinator's `consensus/blobs/`.

**Cause.** A node guarded only its own folder, and the cluster's `data/`.

**Fix.** `own_files.include` knows any node's data by its lock and its marker, and any bundle by its `cluster.toml` and `secrets/`. Each file's resolved path is held against it.

**Test.** `tests/storage/export/test_barred.py` and `tests/test_own_files.py`.

**What failed, and wrong guesses.** Either name alone, `lock` or `format.json`, is common among users' files, and would have barred sound folders. So it takes both, and a marker that decodes.

**Cost.** One `stat` for each folder above each file that is delivered to a folder. It was not timed.
