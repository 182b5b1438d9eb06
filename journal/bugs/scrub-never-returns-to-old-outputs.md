# While a node took in over 50 MB/s, its scrub never came back to old outputs

Found by a model tester, on real processes.

**How it showed.** At 101 MB/s a rotten copy was not found in 753 s, on a node that never held more than 16 s of scrubbing.

**Cause.** A pass went from the oldest attempt upwards, and ended only when it had caught up.

**Fix.** It goes from the newest downwards, so nothing that arrives can lengthen it. The mark that an earlier release saved is read as it is, and such a node begins with the outputs that it had neglected.
The same code gave up a pass if it could not save its mark, so a full or read-only disk was only ever scrubbed for a minute. It now goes on.

**Not chosen.** To stop at the newest attempt of the pass's start. That end would have to be stored, or each restart would move it.

**Tests.** The first two of `tests/storage/test_scrub.py`.

**Cost.** An output that arrives during a pass waits for the next one.
