# Scripts with no pipeline were refused for having one

**Found** by a model tester, on real processes. A `|` in `[[ ]]`, in a sum, in a here-document or in a
script's own `-c` option was enough. It came with the refusal of pipelines.

**Cause.** The script was read too roughly, and any later `-c` was taken for the shell's.

**Fix.** Those three forms are passed over, unless they run a command. A shell's options end at the first word
that is none.

**Test.** `tests/worker/test_sound_scripts.py`, `test_a_bar_that_is_no_pipe_is_accepted`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** A pipeline within a here-document was not seen. Since then [the refusal has gone](r13-pipeline-commits-cut-output.md),
and all reading of a script's syntax with it.
