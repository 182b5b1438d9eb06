# Files stay pinned at a tape site after a lost reply, or the loss of the gateway's folder

**Open.**

Noted by a model that reviewed the promises. No file is lost or wrong. The site's disk is used until the pins expire, or are evicted.

**Cause.** A release names the request that made the pin, and the Tape REST API has no call that lists requests or pins. The id is only in
the reply to the stage, and then only in the gateway's folder.

**What was considered.**

- The client cannot choose a request's id, so it cannot record one beforehand.
- Releasing the path under another request does nothing on dCache, which unpins by request. On EOS it lowers a count, whoever raised it, so it can
  take another user's hold. Repeating a release that got no reply has the same danger.
- A copy of the record in the coordinators' log would cover the lost folder, though not the lost reply. It would put a commit before each stage and release, and was not built.

So pins in doubt are listed for the site's administrator, and those of a lost folder are at most `staged_bytes`.

A model tester read a third way in the code: a maintenance front that answers a release with an empty 200. The site's own answer is the same, so nothing can tell.
Asking afterwards whether the file is still on disk would not do: a released file may stay there, and a pin may be another user's.

**Test.** Three in `tests/tape/test_left_pins.py` are expected to fail.

**Since narrowed.** A lost release is now made again where that is safe, and a maintenance front is noticed: see [pins](../gateway-adapters.md#pins).
