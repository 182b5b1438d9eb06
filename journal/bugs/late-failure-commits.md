# A process that failed just after the command went unseen, and its cut-off output committed

**Found.** By a model tester. With `cat IN > >(gunzip > OUT)` on cut-off files, 22 to 31 of 40 tasks
committed half their bytes.

**Cause.** The keeper counted a status only from the turn after the one in which it saw the command
end.

**Fix.** The time no longer matters: any status but 0 that falls to the keeper was seen by nobody,
and fails the attempt as `exit N in the background`. That also covers a reader that fails before the
command's end. The test of who reaps had a race of its own: the parent could end between the look at
`/proc` and the `waitpid`. The keeper now asks afterwards whether its children's usage has grown,
which only a real reaping does.

**Test.** `tests/worker/test_wrong_bytes.py`,
`test_a_failure_that_nothing_waits_for_counts_whenever_it_comes`. It failed before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** An orphan that fails while the command runs, or a child that is never waited for, as in
`cat <(grep absent x)`, now fails the attempt. `|| true` says that it may.

**On the way.** Testing `status is not None` alone would not do, since the kernel may report the
child first. A status that a shell reaps and then ignores is still the script's own business.
