# A site that refused to recall a file stalled its delivery for good

Found by a model, which ran the earlier scripts of `on_tape` against [the fix that recalls offline files](on-tape-damage-before-eviction.md), and then read it. No release had it.

**How it showed.** At a site that shows no checksum of an offline file, outputs that 0.4.0 delivered waited for ever. A `stage` that answered 400 or 401 was an outage of the whole destination.
One that was accepted, and whose files then failed, looked like a wait for tape, with no alarm for two days.

**Cause.** Only four statuses counted as a refusal, and an accepted request was never polled.

**Fix.** 400 is a refusal too, and so is a second 401 in a row. Each round polls the request. A file that is denied counts as at any site that will not recall.
Any other failure may mean that the tape is bad, so the copies stay, and an alarm has the site's words.

**Test.** The four tests that use `evicted`, in tests/storage/export/test_archive.py. The site's API is a stand-in; no real dCache or EOS was tried.

**Cost, and what else was considered.** One more request for each round of an output that is being recalled. A denial is known only by its words, and unknown words keep the copies.
To give up after a few 5xx answers or lost replies was rejected: a short outage would then skip the check. They stay an outage, with its alarm.
So the script of [collect-skips-offline-files](collect-skips-offline-files.md), whose stand-in crashes at any `stage`, cannot set its scene up unchanged.
With a stand-in that recalls, it holds, as does its control. With one that answers 400 or 404, or accepts and then denies, its outputs are delivered.
It then stops at `collect`, which rightly says that the files have not left: that stand-in removes nothing from its tape.
