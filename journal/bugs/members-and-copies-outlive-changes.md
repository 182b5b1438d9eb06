# Members and local copies outlived changes of the archive

Found by a model in [the trial of files and bundles](../trial-of-files-and-bundles.md), before the release. Each gave a wrong answer with exit code 0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `zstash update` and a second `add --zstash`, a campaign read 1, 2, 3 and 100, and not 2, 3 and 100 | The latest part of the index that has a bundle counts. A tar whose files had all been replaced was in no later part | Such a tar gets a row that says it has no members |
| A tar gained a newer version of a member. The redo that the alarm advised read the old version, and ended the alarm | A task keeps its members' offsets. The old version was still there, and passed its checksum | The index notes each bundle's last correction. A task fails if its bundle has had another since |
| `/t/*.tar/*.txt` read one tar of two | The second tar had no index, and the pattern had matched something | `submit` and `get` refuse a pattern that leads into a `.tar` or `.zip` with no index, or with an old index |
| Snakemake's `--forcerun` read a file's old bytes after `inventory correct` | Snakemake trusts a kept local copy that is newer than the stored file, and files on tape count as very old | The plug-in checks a copy from an earlier run against the inventory, and removes the copy if it differs |

**Wrong guesses.** The first fix of the redo compared the bundle's size and checksum. A small member fits the padding at the end of a tar, so the size stayed the same, and the entry had no checksum. That fix was replaced.

`get` seemed to keep a corrected file. In fact `inventory correct` had changed nothing, since its row equalled the entry. To take every such row for new content would outdate all outputs when a correction is repeated.
So `correct` now says that it needs the file's `adler32`, and the manual says so too.

**Tests.** In `tests/cli/test_members.py`, those for a tar of zstash, a replaced member and a pattern that passes over a bundle. In `tests/client/test_filesystem.py`, that for a kept copy.

**Cost.** A bundle that is retired and added again needs a new index and a new campaign. Snakemake reads each kept copy once more.

**Left.** See [copies-and-absence](../copies-and-absence.md), which also adds `--rewritten`.
