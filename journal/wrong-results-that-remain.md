# The scripts of lost data and wrong results on the merged fixes, and what remains

**Problem.** Each fix for the finds at `81d249f5` was checked by its own scripts. The 88 scripts of lost data, wrong results and security had never run together on the merged code.

## The verdicts

They ran on `3ad118a1`, on a shared machine at a load of 60 to 75 on 32 cores. No script was changed. **None shows its bug.**

| scripts | with the trigger | with `--control` | what stands for them |
| --- | --- | --- | --- |
| 78 | hold | hold | |
| `collect-takes-predecessor-of-damaged-file` | holds | not set up: its `outputs --delete` is refused, since a delivered file is damaged | The refusal is the fix of that script's second half |
| `restore-steps-delete-kept-outputs`, `explained-cure-deletes-kept-outputs`, `restore-steps-redo-with-the-bad-release` | not set up: a restored campaign [waits for `accept`](acceptance-after-a-restore.md) | not run | `tests/cli/test_recovery_acceptance.py` |
| `import-excuses-failure-in-a-call`, `old-refusal-fails-sound-campaign` | not set up: a harmless probe fails, and [no `may_fail` excuses it](owners-excuses.md) | not run | Copies with that one entry hold. So do their controls, but for the first: it has no probe, so the entry excuses its real fault. Its control holds with no entry. [The tests](bugs/learned-list-learns-faults.md) |
| `own-refusal-holds-sound-request`, `short-last-task-holds-the-others`, `short-pilots-never-commit`, `sound-result-dropped-and-task-held` | they report a bug, since their tasks are held for such a probe | not run | The same |

**A false pass.** The first run lacked Snakemake, xarray and Zarr. Eight scripts could not start, but `snakemake-deletes-local-file` held: a Snakemake that is not installed deletes nothing. All ten scripts of those tools ran again with them, and hold.

## What was mended from the known issues

- [An old shared file in a remainder](bugs/remainder-keeps-the-old-calibration.md)
- [Manifests that listed an output in doubt](bugs/manifests-list-outputs-in-doubt.md)
- [Snakemake after a correction](bugs/snakemake-keeps-outputs-of-old-content.md)
- In part: [the cap after failed polls](bugs/late-file-passes-the-cap.md)

[An output with none of a step's files](bugs/output-with-no-file-is-left-out.md) and [a folder that has gained a file](bugs/folder-gains-a-file-unseen.md) are now reported, and stay open.

## What remains, and why

In most rows, a sound program and a faulty one look the same to the cluster. A rule that fails the one fails the other. These are arguments, and no cure was built. Each row has an expected failure.

| the fault | the sound case that looks the same | the test, in `tests/` |
| --- | --- | --- |
| `$(grep -c END f \|\| exit 1; ...)` | `$(a \| grep -c x)`: a subshell that ends with its last child's 1. [Failing both was tried](bugs/subshell-failure-passes-as-an-answer.md) | `worker/test_real_faults.py` |
| A fault that `java` catches | `java -version` takes and handles one | `worker/test_caught_crashes.py` |
| A lost write to a small kept file | A file system's own tables dirty as much. Only a flush of every disk after every task would see it | `worker/test_writeback.py` |
| An input of `{inputs_file}`, a folder or `task.inputs` is not read | A program that reads one variable of a Zarr store, or picks files from the list | `worker/test_unread.py` |
| A command opens no input | One that lists names, or reads on another machine | the same |
| Another task opens the same input in place | None. But inotify does not say who opened a file, and fanotify tells only a privileged user. The fault still shows in any task that has the file to itself | the same |
| A program or a file on a shared disk changes | Hosts with their own builds at one path, and a command that appends to a log which it names. A check of the command's words would also miss all that a script calls | `worker/test_changed_program.py` |
| A bundle with a new suffix and no index | A plain file beside the bundles. Only a recall would tell | `cli/test_members.py` |
| A file with no checksum changes while it has no pin | Nothing was stored to compare with. [Storing each first sum](one-deleter-for-each-copy.md) costs a record for each read | `site/test_site_buffer.py` |
| Snakemake's undeclared files beside a copy | None. But the cure is to put copies among the user's files, which [lost files and gave wrong sums](copies-and-absence.md#the-third-design-a-files-place-says-whose-it-is) | `client/test_snakemake.py` |
