# What new testers found in trials, Rucio, `map` and `keep_for`

Two models that had not written the code tried these features on real clusters. Nothing lost data. Five finds gave a wrong answer with exit 0, and one stalled.

| find | cause | cure |
| --- | --- | --- |
| `register` left superseded files in a closed dataset, after a redo or a restore | Each pass visited only the datasets of the present tasks | It also visits matching datasets that list a superseded file |
| A trial that was mended by `redo --task N -- NEW` could be approved, and the bulk ran the old command | Only `amend` of such a redo was refused | That redo is refused |
| A Bash arithmetic error committed if the expression had two lines, as after `$(grep -c x f \|\| echo 0)` | The pattern's `.` stopped at the newline | The pattern runs on to the next message |
| `map` missed `del mylib.K` | Only the caller's present globals were compared | Names that the module's file sets are compared too |
| A mapped `f(path, verbose=False)` behind a decorator with no `functools.wraps` skips its second input | The wrapper hides the parameters | [The call is watched](mention-of-inputs-passes-for-reading.md#behind-a-decorator) |
| With `keep_for` on a slow production and its `with_raw` step, requests stopped | The step has no backlog of its own, so its opened tasks never let a file go | The parent's backlog counts for the step |

The arithmetic rule has now been patched twice. It reads a message for people, and so is still a guess: a bad substitution under `bash FILE` skips its line unseen. [A breakpoint](../skipped-commands.md) has since replaced it.

Our first three tests of the `keep_for` cure passed without the cure. They asked only that every request be served, and in those scenes the buffer filled and then emptied by another rule.
The test now bounds the staged files after each request: 54 with the cure, and up to 182 without it.

Still open: a frozen tape service can leave files online on the site's disk, outside the cap. `OnlineList._release` takes `offline` to mean that no recall is under way, and the frozen service's blocking command is still running.
