# A pipeline whose first stage failed committed a cut-off output

**Found.** By a model tester. `sh -c 'gzip -dc FILE | tr a-z A-Z'` on a cut-off archive committed
half of the bytes.

**Cause.** A shell reports only a pipeline's last stage, and the manual only advised `pipefail`.

**Fix.** A new command is refused if its `-c` script has a pipeline and no word of it says
`pipefail`. `bash +o pipefail`, or a comment, keeps `cmd | head` possible. Commands that were
accepted earlier run as they are. A pipeline in a script's file is not seen: that program's exit
status is believed, as any other's is.

**Test.** `tests/worker/test_wrong_bytes.py`,
`test_a_pipeline_that_would_hide_a_failure_is_refused`. It failed before the fix.

**Rerun.** The script holds, since its submission is refused before anything is sent. Its control
holds.

**Cost.** Such campaign files need one more word. The script is read roughly, so a `|` in a
here-document or in arithmetic is refused too, with the same cure.

**On the way.** A rule at run time (fail when a process that writes to a pipe exits non-zero) would
reach files too. It was rejected: `grep`, `which` and `ls` do that all through the set-up scripts
that users source and cannot edit. Turning `pipefail` on unasked would break `cmd | head`, and dash
lacks it.
