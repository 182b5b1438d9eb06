# An attempt that could no longer commit ran for ever

**Found** by a model tester. A `multiprocessing.Pool` waited for a child that had aborted, and `failures` said that there had been none.

**Cause.** The ends of processes were read only once the command was over.

**Fix.** The shepherd applies the rule about every second. Once it forbids a commit, the command has 10 s more, and the attempt then ends with that cause.

**Test.** `test_an_attempt_that_cannot_commit_is_ended_though_its_command_waits_on`.

**Not chosen.** Ending at the first crash. The parent's own message and exit code would be lost, and `final_exit_codes` reads that code.

**A second model tester** showed that `if ! fetch | sort; then sleep 15; exit 75; fi` lost its temporary code. A stage's failure therefore ends nothing early, since its reader sees it end. After a crash or a failed job, such a code [is awaited](given-up-attempt-loses-temporary-code.md) if the campaign has any.

**Cost.** The printed `may_fail` line has only the ends up to then, so a long script may need a second one.
