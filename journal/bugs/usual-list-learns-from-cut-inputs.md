# The usual list was learned from cut inputs

**Found** by a model tester, before any release had [the usual list](../cut-outputs.md). In both cases cut outputs committed, and `wait` exited with 0.

1. Two tasks of 12 were held for `gzip:1`. After `amend --env DEBUG=1` and `retry`, the new revision learned its list from those two.
2. The first three inputs were cut. The list was then final, and 36 clean tasks did not shorten it.

**Cause.** The rule took a few tasks for typical. The first three need not be, and retried tasks are picked for their failures.

**Fix.** No evidence is forgotten.

- Every sample lowers the list, for each member of the family that ran that revision. What committed under the longer list becomes doubtful.
- A new revision starts from the family's latest list, and can only shorten it. That puts no earlier revision's output in doubt, since the command may have changed.
- A remainder is a new campaign, with any name and command. So the site notes the files of each refused task, by failure, and a list never learns that failure from them.
- Only the first call in a function's process is a sample. If it had a failure, the process is now also renewed after 4, 16, 64 and so on calls, so that one slot still gives later samples.

| other way | why not; by reasoning |
| --- | --- |
| A refused task is no sample in the next revision | An `amend` just before the last, cut inputs would still excuse them. So would a redo of doubtful outputs with another command |
| Run a task that has committed again, as a control | Its input has left the buffer |
| Let only a majority shorten the list | A whole dataset can be cut |

**Cost.** An `amend` or a redo that brings a new failure to every task needs a `may_fail` line, which the failure prints.
One task that skips the set-up code, at any time, holds the campaign until that line is given. It did so before if it was among the first three.

A later campaign also needs the line if its set-up has a failure that was once refused for one of its first files. The notes take an entry for each refused file, and are never dropped.

**Limit.** A new campaign whose inputs are all cut, and were never refused, has [a failure in every task](../cut-outputs.md#what-no-rule-can-decide).

**Tests.** `tests/core/tasks/test_usual_failures.py`, and `test_imports_with_a_failed_process_are_repeated_for_further_samples`.
