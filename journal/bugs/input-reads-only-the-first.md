# A merge that said `{input}` read one file of each group, and all counted as done

This guard was replaced: see [whole-results.md](../whole-results.md#every-input).

**Found** by a model tester. The sum was 1,000 for 8,000, and seven intermediate outputs were deleted unread. In Snakemake `{input}` means them all.

**Cause.** Nothing compared the command with `files_per_task`, `bytes_per_task` or `group_by`.

**Fix.** `submit`, `amend` and `redo` refuse a command that has only `{input}` or `$CAROUSEL_INPUT`, and name `{inputs}` and `{input0}`. The rules that grouped files on tape are not kept, so there a new command is checked only if the last one named all inputs.

**Test.** `tests/cli/test_campaigns_grouped.py`.

**Not chosen.** Making `{input}` mean them all, as in Snakemake. `reco {input} out` would take its second input for its output, a program that reads one argument would still skip the rest, and running campaigns would change.
Running the command once for each file: `cp {input} {output}/copy` would keep only the last. Failing a task that never opened an input: that stops the same programs, but after the tape was read.
Refusing it for task tables and `shared`: a program may find those beside its file. A function's `task.input` cannot be seen at submission.

**Cost.** A campaign file that means the first must now say `{input0}`. Running campaigns are untouched.

**Testers' scripts.** The 34 that name one of those keys were run again. We had feared for some 37, but a search of all that group files agrees. Only `history/repeated-redo-has-no-claims`, of an earlier release, can no longer set its scene up, since it copies `{input}` of two.
`test_a_repeated_redo_says_that_it_has_no_claims` holds that case.
