# One call that a tape site kept failing stopped all reads

**Found** by a model tester, with a front that refused `DELETE /stage/ID` (403), or failed one request's (500). The next campaign got no file in 200 polls.

**Cause.** Any call that kept failing showed all drives as down, so the leader ordered nothing. The call gave way, and `down` ended, only once
another call was answered, and none was made. A poll, a cancel, a release and `archiveinfo` could close the same circle.

**Fix.** After a poll's worth of failures, such a call makes its own control: a poll of a made-up request. If that is answered, no drive is down, and:

| call | then |
| --- | --- |
| DELETE | is dropped. It is never reported as trouble, since no read waits for it |
| poll | has no news ([and may be given up](failing-request-is-never-made-again.md)) |
| cancel | is tried again later. A file that comes meanwhile is released |
| release | waits with an alarm, so that pins stay within `staged_bytes` |
| `archiveinfo` | waits with an alarm until real work is answered. Giving way to the control would blame files while the namespace is down |

Beside it, from the tester's reading: a gateway exited if discovery answered 400 or 404 at its start. It now waits, with an alarm that names `url`.
`library check` still fails at once.

**Tests.** `tests/tape/test_stubborn_calls.py`.

**Cost.** In an outage, each retry is two calls. A site that does not answer a made-up request with 404, as the API says it must, still counts as down
while a poll, cancel or release fails.
