# A parent's retry made a new task for a group that the step's owner had abandoned

Found by a model tester, on real processes, who called it arguable.

**How it showed.** A step's owner abandoned the task of a group that lacked one output. The parent's task was retried, and the step then committed the whole group.

**Decision: the behaviour stays, and the manual now says so.** `abandon` names a task, and that task, with its missing input, never runs. The likeliest reason to abandon it is that it is partial, and the retry mends just that.
The other choices are worse. A task for the new output alone would be a partial sum. No task at all would leave that output claimed for good, with nothing for the owner to `retry`. So there is no new test.
