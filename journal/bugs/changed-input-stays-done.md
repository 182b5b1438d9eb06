# An input changed after a task had read it, and everything stayed `done`

**Fixed.** A model tester found it on real processes. An open campaign read a file that was still being written, and committed 2 of its 4 events.
The next `scan` saw the new size, printed a note and exited with 0. So did `close` and `wait`. There was no alarm, and `outdated` said that no output came from an old content.

**Cause.** The change was known only to the client that ran the scan. Even after `inventory correct`, only `outdated` knew, and only if somebody asked.

**The rule now.** A scan records the files that differ from their entries (`FilesScanned`). The catalog marks each root that has committed a task on a changed file (`OutdatedMarked`).
One function finds the outdated outputs, for the list, the count in `status`, the alarm and the exit code of `wait`. They cannot disagree.

## Options

| option | verdict |
| --- | --- |
| `scan` exits with 1 | Under cron nobody reads that either, and the campaign's owner is not the operator who scans |
| `scan` corrects the entry by itself | One mechanism, and no new record. Rejected: a site that shows a wrong size for a moment, or a truncated file, would replace a good entry and its checksum. Staged copies would go with no decision by a person |
| `scan` voids the staged copies | Rejected for the same reason: promise 1 lets only a person withdraw claims |
| store the outdated tasks in the catalog | A calibration file that ten million tasks read would add 80 MB to each checkpoint |
| count for every campaign, with no mark | Each failover would pass over all inputs of all campaigns, for ever after the first correction |
| **a mark for each root, and a count on demand** | A site with no changed file pays one test for each batch of commits |

A task may commit from the old copy after the scan. So commits are checked against the differing files too, for as long as there are any.

## Wrong guesses

- I first marked steps as well as roots. A step that its owner had accepted was then marked again by its next commit, since its parent was still marked.
  Now only campaigns that read tape have marks, and a step's count follows from its head and its suppliers.
- The report named only the scan. A correction leaves the same outputs standing, with the same silence, so both raise the alarm.

An alarm that only a redo can end would stay for ever where the change is harmless. `inventory outdated --accept` is the owner's recorded word for that.
Corrections from before this release have no mark, and raise no alarm. `outdated` still lists their outputs.

**Tests.** `tests/cli/test_inventory_changed_files.py`: a grown file with a step, a restart and a redo; a commit after the scan; a changed shared file that is accepted.

## What a model tester found

It changed inputs under nine campaigns: plain, open and intermediate ones, and steps with `group_by`, `with_raw` and `shared` files.
The alarm, `status`, `wait` and the list agreed after a scan, a failover, a correction, redos and two restores. Hooks were told, and only an owner could accept. No outdated output went unreported.

- A marked campaign also counted the outputs of retired files. No redo could end that alarm. They now count only if the file had changed before it was retired, and such a file stays among the differing ones.
- An owner's `--accept` with no name stopped at the first campaign of another owner. It now goes on, and reports the refusal at the end.
- After `--accept`, a second change to the same file raises no alarm until the entry is corrected. The manual now says so.
- The owner of a step cannot accept its outputs if the parent is another owner's. That is unchanged.
