# Nine figures on the live page were wrong

Found by a model tester, in a browser.

| wrong | cause | cure |
| --- | --- | --- |
| a forming step showed 100% | its tasks so far were the whole | no bar, line or percentage until the count is known |
| a redo rewrote the chart's past | each sample was divided by the present count | samples carry their own counts |
| lines crossed a time with no leader | samples did not say so | `leaderless_s`, and a gap |
| the history lacked a fifth of the bytes | followers copy it every 10 s, and no leader sees what is read while there is none | the tape service keeps its own tally. More frequent copies would mend only the first |
| two failovers erased the history | a restarted coordinator led with an empty one, which the others copied | the copy that reaches furthest wins |
| ended campaigns were cut off in silence | the first 50 by submission | the last 50 to end, and a count |
| a finish "now" before a retry | the forecast knows no pauses | it is no earlier than the retry's end |
| the buffer's tile differed from `status` | it added the bytes on their way | they are named apart |
| "no alarms" beside a dead leader | the last poll's leader was shown as a follower | it is unreachable, and the status `settling`, until it is polled again |

On a real cluster whose leader was killed three times, once with no majority for 33 s, the history kept its start and added up to exactly the 60 MB read.

**Limits.** A failover loses up to 10 s of samples, which are drawn as a straight line. The history is in the coordinators' memory, so it begins again if all of them stop together.

**Tests.** `tests/web/test_page_figures.py`, `tests/coordinator/test_history.py`, `tests/coordinator/test_watch.py` and `tests/core/views/test_figures.py`.
