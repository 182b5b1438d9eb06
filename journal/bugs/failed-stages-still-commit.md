# Four more kinds of failed stage committed a cut-off output

**Found** by a model tester. 0.2.0 has them too.

| stage | cause | fix |
| --- | --- | --- |
| after `exec <&-` | the pipe lands on descriptor 0, which was not looked at, and needs no `dup2` | a child that is born reading its sibling's pipe there is the next stage |
| `timeout -s KILL` | it kills its own group, and so seemed dismissed by the command | a stage that sends itself a `KILL` has failed |
| survives a `USR1`, and fails later | any signal from the command excused any later exit | `USR1` and `USR2` excuse only a death by them |
| under a comment that says `pipefail`, as in Debian's `bzgrep` | the word was looked for anywhere | lines of comment are left out |

**Test.** The broken scripts of `tests/worker/test_pipelines.py`, which committed before the fix.

**Rerun.** The script and its control hold. `bzgrep` fails on a cut-off file, and passes on sound ones.

**Cost.** A stage that the command stops with `USR1`, and that then exits with an error, fails the attempt.

**On the way.** Comments at the end of a line are kept: cutting at ` #` would cut quoted text too, and could hide a real `PIPESTATUS`. Every BusyBox program had been taken for a shell,
which the new excuses for shells would have made harmful, so the applet's name is now read.
