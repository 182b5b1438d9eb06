# `outputs --fetch` overwrote the archive

A model tester found it, with a script of this name. Its own advice, `--overwrite`, replaced 4 of 4 archived files. `--link` wrote there too.

**Cause.** Only the folder was checked, and only against the cluster's own files.

**Fix.** `own_files.require_writable` checks each path that `--fetch`, `--link` or `get` would write or remove, wherever links lead.

**Test.** `tests/client/test_fetching.py`, `test_nothing_is_fetched_into_the_archive`.
