# Telling a site's trouble from a file's

## The problem

The gateway believed each answer about a file. Reading the sources of EOS and dCache, and giving their answers
from our own site server, showed that real sites report their own trouble in the same words.

| the site | what happened at 25bf687 |
| --- | --- |
| EOS, to a refused token: every file has an error and no locality | 300 tasks held as unreadable in 8 s, with no alarm |
| every download gives 403 | 100 files drew 166 stage calls and 3,440 GETs in 40 s, in silence |
| dCache without its bulk service: 400 to every call | 90 requests taken for lost, made again, and never released |
| one file stays queued | its drive was taken for good |

## One idea: a control

No single answer separates the two cases, so each verdict is now compared with one whose answer is known.

- "No such file" counts only if the same `archiveinfo` call finds a file that the site has served before, and
  WebDAV agrees. It is one call, because an outage can end between two.
- A 400 counts only if the site answers 404 for a request that never existed. That is in the client, so it
  covers stage, poll, cancel, release and delete at once.
- A failure counts only while fewer than ten have come in a row. Past that, one file is staged now and then.

| other option | why not |
| --- | --- |
| Check only the token's `exp` | Done too, but a revoked or opaque token has none, and a slow namespace gives the same answer |
| Call any long run of missing files an outage | A dataset that really was deleted would stop every campaign. With a control, its 60 files are held and the other 12 go on |
| Stop staging while downloads fail | Ten bad files in a row would stop the only thing that could clear the suspicion |
| Show the drives as down while every file fails | The leader would then open no other cartridge, and one bad cartridge would look like a dead site for ever |
| Only 404 means lost, and any other answer is waited out | One request that always gives 400 would keep its drive |

## Files that never come

A time limit that holds the tasks is wrong: CTA may rightly queue a request for hours. Cancelling and asking
again is wrong too, since it resets the age by which CTA decides to mount. So an overdue visit gives up only its
drive, and its requests stay. They use `staged_bytes`, of which three disabled cartridges could take all, so they
keep at most half. The leader rests a cartridge whose visit gave nothing, for as long as that visit took and then
twice as long, or it would hand the drive straight back.

The leader used to ignore reads that failed for a drive or a node, and ordered them again at once. Counting them
as the file's faults would hold tasks for three unlucky drive failures. They share the cartridge's rest, from
the fifth, and that covers the simulated library as well.

## What is still a guess

A site that fails while only one to three files are wanted cannot be told from bad files. Their tasks are held,
under an alarm, and `retry` frees them. None of this has met a real site.
