# The learned list of failures let cut outputs commit, and held sound ones

**Found** by model testers of `81d249f5`, each on a real cluster.

| script | how it showed |
| --- | --- |
| `failed-import-serves-later-calls` | A function's process outlived its refused import, and a third of the outputs were cut |
| `import-excuses-failure-in-a-call` | An import's probe excused a real failure of that program in later calls |
| `function-hides-cut-outputs`, `amend-hides-cut-outputs` | Clean calls, or clean tasks of a new revision, put no cut output in doubt |
| `lone-task-commits-cut-input`, `failed-substitution-commits` | Two runs of one cut input agreed |
| `last-round-commits-cut-total`, `last-task-of-reduction-commits-a-failed-sum` | A reduction's last round learned from its only task |
| `remainder-learns-a-longer-list` | A remainder started from no list |
| `own-refusal-holds-sound-request`, `old-refusal-fails-sound-campaign` | One refusal made every later sound attempt on those files fail |
| `short-pilots-never-commit`, `sound-result-dropped-and-task-held` | Sound results were thrown away for a second opinion |
| `short-last-task-holds-the-others` | A task with fewer inputs set the count for all |
| `redo-doubtful-is-refused-after-one-check`, `doubtful-outputs-make-status-stop-commits` | Doubts could not be redone, and made `status` slow |

**Cause.** The leader guessed from other runs which failures were harmless.

**Fix.** The list is deleted: [only an owner excuses a failed process](../owners-excuses.md).

Six scripts have a harmless failure and no `may_fail`, and so now fail on purpose: the two refusals, `short-pilots`, `short-last-task`, `sound-result-dropped` and `import-excuses`. With that one entry added, each holds, and so does its control.
The two scripts about doubts can no longer raise one.

**Tests.** `tests/worker/test_real_faults.py`, `test_bash_rules.py` and `test_function.py`; `tests/core/tasks/test_excuses.py`; `tests/cli/test_excuses.py`; `tests/formats/test_doubtful.py`.
